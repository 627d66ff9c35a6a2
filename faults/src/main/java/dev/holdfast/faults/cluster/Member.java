package dev.holdfast.faults.cluster;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** One process of a cluster, as {@code cluster.json} describes it: a node, or a coordinator. */
public sealed class Member permits Node {
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(60);

  private final String name;
  private final Path data;
  private final Path run;
  private volatile List<String> command;
  private final Path log;
  private final Obituaries obituaries;
  private volatile Map<String, String> environment = Map.of();
  private volatile Optional<ProcessHandle> process;
  private volatile long silencedAt;
  private boolean retired;

  Member(JsonNode description, Path logs) {
    name = Json.text(description, "name");
    data = Path.of(Json.text(description, "data"));
    run = Path.of(Json.text(description, "run"));
    command = description.required("command").valueStream().map(JsonNode::stringValue).toList();
    log = logs.resolve(name + ".log");
    obituaries = new Obituaries(Cluster.logOf(logs));
    process =
        description.has("pid")
            ? ProcessHandle.of(Json.integer(description, "pid"))
            : Optional.empty();
  }

  public String name() {
    return name;
  }

  public Path data() {
    return data;
  }

  public List<String> command() {
    return command;
  }

  /** Returns the file that takes the output of each run that {@link #start} begins. */
  public Path log() {
    return log;
  }

  public boolean isRunning() {
    return process.filter(ProcessHandle::isAlive).isPresent();
  }

  /** Says how the last run exited. It must have ended. */
  public String howItExited() {
    return process
        .flatMap(ended -> obituaries.statusOf(name, ended.pid()))
        .map(Obituaries::explain)
        .orElse("an unknown status");
  }

  /** Runs the member's command, from another folder and with a bare environment. */
  public synchronized void start() {
    if (retired || isRunning()) {
      throw new IllegalStateException(name + " is already running, or its cluster is closed");
    }
    var builder =
        new ProcessBuilder(command)
            .directory(new File("/"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    builder.environment().clear();
    builder.environment().putAll(environment);
    try {
      Process started = builder.start();
      process = Optional.of(started.toHandle());
      obituaries.follow(name, started);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends SIGKILL to them all, and only then waits until they have gone. */
  public static void kill(List<? extends Member> members) {
    for (Member member : members) {
      member.silencedAt = Time.now();
      member.process.ifPresent(ProcessHandle::destroyForcibly);
    }
    members.forEach(Member::awaitExit);
  }

  public void kill() {
    kill(List.of(this));
  }

  /** Sends SIGTERM, and returns whether the process then stopped in good time. */
  public boolean terminate() {
    silencedAt = Time.now();
    process.ifPresent(ProcessHandle::destroy);
    return Time.await(
        EXIT_LIMIT,
        () -> {
          if (isRunning() && answers()) {
            silencedAt = Time.now();
          }
          return !isRunning();
        });
  }

  /**
   * Returns when it was last killed or paused, or last answered after it was asked to stop. On a
   * busy machine a process falls silent long before it is seen to have gone.
   */
  public long silencedAt() {
    return silencedAt;
  }

  /**
   * Returns once the process has stopped. The signal takes effect only when one of its threads gets
   * a core, and until then the others go on answering.
   */
  public synchronized void pause() {
    silencedAt = Time.now();
    signal("STOP");
    if (!Time.await(EXIT_LIMIT, () -> process.filter(Member::hasYetToStop).isEmpty())) {
      throw new IllegalStateException(name + " outlasted SIGSTOP");
    }
  }

  public synchronized void resume() {
    signal("CONT");
  }

  /** Removes what a reboot would: the volatile run folder, with rule D2's mark in it. */
  public void loseRunFolder() {
    Folders.delete(run);
  }

  @Override
  public String toString() {
    return name;
  }

  /** Returns whether a process that is stopping shows that it still talks to its peers. */
  boolean answers() {
    return false;
  }

  /** Forbids further starts, or a nemesis would revive what an interrupted run has just killed. */
  synchronized void retire() {
    retired = true;
  }

  /** Makes later starts run another build of Holdfast. */
  public synchronized void setServer(Path jar) {
    var words = new ArrayList<>(command);
    words.set(words.indexOf("-jar") + 1, jar.toString());
    command = List.copyOf(words);
  }

  /** Adds options to later starts. A repeated option overrides the earlier one. */
  synchronized void addOptions(String... options) {
    command = Stream.concat(command.stream(), Stream.of(options)).toList();
  }

  void setEnvironment(Map<String, String> environment) {
    this.environment = environment;
  }

  private void signal(String signal) {
    process.filter(ProcessHandle::isAlive).ifPresent(alive -> Shell.signal(signal, alive.pid()));
  }

  /** Only Linux has this file. A process's state follows its name, which is in brackets. */
  private static boolean hasYetToStop(ProcessHandle process) {
    String stat = Cluster.readIfThere(Path.of("/proc", Long.toString(process.pid()), "stat"));
    return process.isAlive() && stat.matches("(?s).*\\) [RSD] .*");
  }

  private void awaitExit() {
    if (!Time.await(EXIT_LIMIT, () -> !isRunning())) {
      throw new IllegalStateException(name + " outlived SIGKILL");
    }
  }
}
