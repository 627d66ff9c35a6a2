package dev.holdfast.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * A fresh cluster, started by {@code ./holdfast cluster}, of which only the logs are left in the
 * end.
 */
public final class OwnCluster implements Target {
  private static final Duration START_PATIENCE = Duration.ofMinutes(5);

  private final Path folder;
  private final Path logs;
  private final Process launcher;
  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final List<ProcessHandle> processes = new CopyOnWriteArrayList<>();
  private List<Long> otherPids = List.of();
  private boolean closed;

  private OwnCluster(Path folder, Path logs, List<String> options) throws IOException {
    this.folder = folder;
    this.logs = logs;
    var script = Path.of(System.getProperty("holdfast.root", "."), "holdfast").toAbsolutePath();
    var command =
        new ArrayList<>(List.of(script.toString(), "cluster", "--dir", folder.toString()));
    command.addAll(options);
    this.launcher = spawn(command, "cluster");
  }

  public static OwnCluster start(Path parent, List<String> options, Path out)
      throws IOException, InterruptedException {
    System.out.println("Starting a cluster with " + String.join(" ", options));
    var folder =
        Files.createTempDirectory(Files.createDirectories(parent), "holdfast-bench-")
            .toAbsolutePath();
    var cluster = new OwnCluster(folder, Files.createDirectories(out.resolve("logs")), options);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    cluster.awaitReady();
    return cluster;
  }

  private void awaitReady() throws IOException, InterruptedException {
    var file = folder.resolve("cluster.json");
    long deadline = System.nanoTime() + START_PATIENCE.toNanos();
    while (!Files.exists(file)) {
      if (launcher.waitFor(50, TimeUnit.MILLISECONDS) || System.nanoTime() - deadline > 0) {
        throw new IOException(
            "the cluster did not start:\n" + Files.readString(logs.resolve("cluster.log")));
      }
    }
    nodes.addAll(Node.readAll(file));
    launcher.descendants().forEach(processes::add);
    var nodePids = nodes.stream().map(Node::pid).toList();
    otherPids =
        processes.stream().map(ProcessHandle::pid).filter(pid -> !nodePids.contains(pid)).toList();
  }

  @Override
  public List<Node> nodes() {
    return List.copyOf(nodes);
  }

  @Override
  public List<Long> otherPids() {
    return otherPids;
  }

  /** Starts a node by its command, and takes it for one of the cluster's. */
  synchronized Node launch(Node node) throws IOException {
    if (closed) throw new IOException("the cluster is stopping");
    var started = node.withPid(spawn(node.command(), node.name() + "-restarted").pid());
    int index = nodes.stream().map(Node::name).toList().indexOf(node.name());
    if (index < 0) nodes.add(started);
    else nodes.set(index, started);
    return started;
  }

  private Process spawn(List<String> command, String logName) throws IOException {
    var log = ProcessBuilder.Redirect.appendTo(logs.resolve(logName + ".log").toFile());
    var process = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log).start();
    processes.add(process.toHandle());
    return process;
  }

  /** The data is of no further use, so nothing is given time to stop in good order. */
  @Override
  public synchronized void close() {
    if (closed) return;
    closed = true;
    launcher.descendants().forEach(processes::add);
    processes.forEach(ProcessHandle::destroyForcibly);
    launcher.onExit().join();
    try (var files = Files.walk(folder)) {
      for (var file : files.sorted(Comparator.reverseOrder()).toList()) {
        var name = file.getFileName().toString();
        if (folder.equals(file.getParent()) && name.endsWith(".log")) {
          Files.copy(file, logs.resolve(name), StandardCopyOption.REPLACE_EXISTING);
        }
        Files.deleteIfExists(file);
      }
    } catch (IOException | UncheckedIOException e) {
      System.err.println("bench: could not remove " + folder + ": " + e);
    }
  }
}
