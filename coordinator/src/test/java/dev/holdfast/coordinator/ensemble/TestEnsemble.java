package dev.holdfast.coordinator.ensemble;

import static org.awaitility.Awaitility.await;

import dev.holdfast.faults.cluster.FreePorts;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.host.folder.RunFolders;
import dev.holdfast.host.log.Halt;
import dev.holdfast.host.security.Security;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Real members on threads of this process, with disks that a test can tamper with. */
public final class TestEnsemble implements AutoCloseable {
  private final Path folder;
  private final Ensemble ensemble;
  private final Security security;
  private final Map<Integer, Running> running = new HashMap<>();

  /** Why a member would have stopped its process, had it one of its own. */
  final CompletableFuture<Throwable> halted = new CompletableFuture<>();

  private record Running(EnsembleMember member, Thread thread, FutureTask<Void> outcome) {}

  /** Starts a new ensemble, and waits until every member serves. */
  public TestEnsemble(Path folder, int size) {
    this(folder, size, Security.OFF);
  }

  public TestEnsemble(Path folder, int size, Security security) {
    this.folder = folder;
    this.security = security;
    ensemble = Ensemble.onLoopback(size, FreePorts.run(size * Ensemble.PORTS_PER_MEMBER));
    ensemble.ids().forEach(this::start);
    awaitServing();
  }

  public String connectString() {
    return ensemble.connectString();
  }

  public int clientPort(int id) {
    return ensemble.port(id, Ensemble.Port.CLIENT);
  }

  int port(int id, Ensemble.Port port) {
    return ensemble.port(id, port);
  }

  public void start(int... ids) {
    for (int id : ids) {
      startPresumingLost(id, Set.of());
    }
  }

  void startPresumingLost(int id, Set<Integer> lost) {
    var member =
        new EnsembleMember(new MemberConfig(ensemble, id, data(id), runFolder(id), lost, security));
    var outcome =
        new FutureTask<Void>(() -> {
          Halt.confine(halted::complete);
          member.run();
          return null;
        });
    running.put(id, new Running(member, Thread.ofPlatform().daemon().start(outcome), outcome));
  }

  public void stop(int... ids) throws InterruptedException {
    for (int id : ids) {
      Thread thread = running.remove(id).thread();
      thread.interrupt();
      thread.join();
    }
  }

  /** Waits until every member that runs is part of a quorum. */
  public void awaitServing() {
    await()
        .atMost(Duration.ofSeconds(60))
        .pollInSameThread()
        .until(() -> running.keySet().stream().allMatch(this::isServing));
  }

  MarkingPeer peer(int id) {
    return (MarkingPeer) Internals.read(running.get(id).member(), "voting");
  }

  boolean isAnyServing() {
    return running.keySet().stream().anyMatch(this::isServing);
  }

  /** Waits for a member to stop by itself, and returns why. */
  Throwable failureOf(int id) throws InterruptedException {
    try {
      running.remove(id).outcome().get();
      throw new AssertionError("member " + id + " returned");
    } catch (ExecutionException e) {
      return e.getCause();
    }
  }

  public void backUp(int id) throws IOException {
    try (var paths = Files.walk(data(id))) {
      for (Path path : paths.toList()) {
        Files.copy(path, backup(id).resolve(data(id).relativize(path)));
      }
    }
  }

  public void restore(int id) throws IOException {
    wipe(id);
    Files.move(backup(id), data(id));
  }

  public void wipe(int id) throws IOException {
    Folders.deleteTree(data(id));
  }

  public void reboot(int... ids) throws IOException {
    for (int id : ids) {
      Folders.deleteTree(runFolder(id));
    }
  }

  Path data(int id) {
    return folder.resolve("data-" + id);
  }

  @Override
  public void close() throws InterruptedException {
    for (int id : List.copyOf(running.keySet())) {
      stop(id);
    }
  }

  private boolean isServing(int id) {
    Running member = running.get(id);
    if (member.outcome().isDone()) {
      throw new AssertionError("member " + id + " stopped", member.outcome().exceptionNow());
    }
    return member.member().isServing();
  }

  Path runFolder(int id) {
    return RunFolders.of(data(id));
  }

  private Path backup(int id) {
    return folder.resolve("backup-" + id);
  }
}
