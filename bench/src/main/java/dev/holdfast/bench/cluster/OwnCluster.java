package dev.holdfast.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * A fresh cluster, started by {@code ./holdfast cluster}, of which only the logs are left in the
 * end.
 */
public final class OwnCluster implements Target {
  private static final Duration START_PATIENCE = Duration.ofMinutes(5);
  private static final int PORTS_PER_NODE = 3;

  /** From the first node's port, this and the nodes' own are past the coordinator's. */
  private static final int OTHER_PORTS = 30;

  private final Path script;
  private final Path folder;
  private final Path logs;
  private final Process launcher;
  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final Map<String, Long> otherPids = new TreeMap<>();
  private final List<ProcessHandle> processes = new CopyOnWriteArrayList<>();
  private final List<Path> runFolders = new CopyOnWriteArrayList<>();
  private final Map<String, Path> dataFolders = new ConcurrentHashMap<>();
  private boolean closed;

  private OwnCluster(Path checkout, Path folder, Path logs, List<String> options)
      throws IOException {
    this.folder = folder;
    this.logs = logs;
    script = checkout.resolve("holdfast").toAbsolutePath();
    var command =
        new ArrayList<>(List.of(script.toString(), "cluster", "--dir", folder.toString()));
    command.addAll(options);
    this.launcher = spawn(command, logs.resolve("cluster.log"));
  }

  public static OwnCluster start(Path checkout, Path parent, List<String> options, Path out)
      throws IOException, InterruptedException {
    System.out.println("Starting a cluster with " + String.join(" ", options));
    var logs = Files.createDirectories(out.resolve("logs"));
    Files.deleteIfExists(logs.resolve("cluster.log"));
    var folder = Files.createTempDirectory(Files.createDirectories(parent), "holdfast-bench-");
    var cluster = new OwnCluster(checkout, folder.toAbsolutePath(), logs, options);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    cluster.awaitReady();
    return cluster;
  }

  private void awaitReady() throws IOException, InterruptedException {
    var path = folder.resolve("cluster.json");
    long deadline = System.nanoTime() + START_PATIENCE.toNanos();
    while (!Files.exists(path)) {
      if (launcher.waitFor(50, TimeUnit.MILLISECONDS) || System.nanoTime() - deadline > 0) {
        throw new IOException(
            "the cluster did not start:\n" + Files.readString(logs.resolve("cluster.log")));
      }
    }
    var file = ClusterFile.read(path);
    nodes.addAll(file.nodes());
    otherPids.putAll(file.coordinators());
    runFolders.addAll(file.runFolders());
    dataFolders.putAll(file.dataFolders());
    launcher.descendants().forEach(processes::add);
  }

  @Override
  public List<Node> nodes() {
    return List.copyOf(nodes);
  }

  @Override
  public Map<String, Long> otherPids() {
    return otherPids;
  }

  /** Describes further nodes, each like one of the present ones, and so in that one's zone. */
  List<Node> newNodes(int count) {
    var made = new ArrayList<Node>();
    for (int index = nodes.size(); made.size() < count; index++) {
      var name = "n" + (index + 1);
      var first = nodes.getFirst().http();
      int port = first.getPort() + OTHER_PORTS + index * PORTS_PER_NODE;
      var runFolder = runFolders.getFirst().resolveSibling(name);
      runFolders.add(runFolder);
      dataFolders.put(name, folder.resolve(name));
      var command = new ArrayList<>(nodes.get(index % nodes.size()).command());
      command.addAll(List.of("--name", name, "--port", Integer.toString(port)));
      command.addAll(
          List.of("--data", folder.resolve(name).toString(), "--run-dir", runFolder.toString()));
      var host = first.getScheme() + "://" + first.getHost() + ":";
      made.add(new Node(name, 0, URI.create(host + port), URI.create(host + (port + 1)), command));
    }
    return made;
  }

  /** Returns a copy of the nodes' jar with one more file, which makes it another jar. */
  Path variantOfJar() throws IOException {
    var name = "deployed-" + UUID.randomUUID();
    var copy =
        Files.copy(Path.of(optionOfNodes("--app").orElseThrow()), folder.resolve(name + ".jar"));
    try (var contents = FileSystems.newFileSystem(copy)) {
      Files.writeString(contents.getPath("variant.txt"), name);
    }
    return copy;
  }

  /** Runs an operator's command, which must succeed. */
  void operate(String... words) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(script.toString()));
    command.addAll(List.of(words));
    nodes.forEach(
        it -> command.add("--admin=" + Objects.requireNonNull(it.admin()).getAuthority()));
    optionOfNodes("--tls").ifPresent(it -> command.add("--tls=" + it));
    var log = logs.resolve("operator.log");
    if (spawn(command, log).waitFor() != 0) {
      throw new IOException("holdfast " + words[0] + " failed:\n" + Files.readString(log));
    }
  }

  private Optional<String> optionOfNodes(String name) {
    var command = nodes.getFirst().command();
    int place = command.lastIndexOf(name);
    return place < 0 ? Optional.empty() : Optional.of(command.get(place + 1));
  }

  /** Gives a node that is down an empty disk. */
  void wipe(Node node) throws IOException {
    deleteTree(Objects.requireNonNull(dataFolders.get(node.name())));
  }

  /** Starts a node by its command, and takes it for one of the cluster's. */
  synchronized Node launch(Node node) throws IOException {
    if (closed) throw new IOException("the cluster is stopping");
    var log = folder.resolve("logs").resolve(node.name() + ".log");
    var started = node.withPid(spawn(node.command(), log).pid());
    int index = nodes.stream().map(Node::name).toList().indexOf(node.name());
    if (index < 0) nodes.add(started);
    else nodes.set(index, started);
    return started;
  }

  private Process spawn(List<String> command, Path log) throws IOException {
    var output = ProcessBuilder.Redirect.appendTo(log.toFile());
    var process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output).start();
    processes.add(process.toHandle());
    return process;
  }

  /** The data is of no further use, so nothing is given time to stop in good order. */
  @Override
  public synchronized void close() {
    if (closed) return;
    closed = true;
    launcher.descendants().forEach(processes::add);
    // The launcher goes last: until its children are gone, only it can tell that they are.
    killAll(processes.stream().filter(process -> process.pid() != launcher.pid()).toList());
    killAll(List.of(launcher.toHandle()));
    try {
      keepLogs();
      deleteTree(folder);
      if (!runFolders.isEmpty()) deleteRunFolders();
    } catch (IOException | UncheckedIOException e) {
      System.err.println("bench: could not clean up " + folder + ": " + e);
    }
  }

  /** Not one by one, since a node's own child counts as alive until that node has gone too. */
  private static void killAll(List<ProcessHandle> doomed) {
    doomed.forEach(ProcessHandle::destroyForcibly);
    doomed.stream()
        .map(process -> process.onExit().completeOnTimeout(process, 10, TimeUnit.SECONDS))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void keepLogs() throws IOException {
    if (!Files.isDirectory(folder.resolve("logs"))) return;
    try (var files = Files.list(folder.resolve("logs"))) {
      for (var file : files.toList()) {
        Files.copy(file, logs.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private void deleteRunFolders() throws IOException {
    for (var runFolder : runFolders) deleteTree(runFolder);
    Files.deleteIfExists(runFolders.getFirst().getParent());
  }

  private static void deleteTree(Path root) throws IOException {
    if (!Files.exists(root)) return;
    try (var files = Files.walk(root)) {
      for (var file : files.sorted(Comparator.reverseOrder()).toList()) Files.delete(file);
    }
  }
}
