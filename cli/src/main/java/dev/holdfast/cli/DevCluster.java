package dev.holdfast.cli;

import dev.holdfast.coordinator.ClusterSettings;
import dev.holdfast.coordinator.Founding;
import dev.holdfast.coordinator.ZooKeeperCoordinator;
import dev.holdfast.coordinator.ensemble.EnsembleMember;
import dev.holdfast.coordinator.ensemble.MemberConfig;
import dev.holdfast.host.security.Security;
import dev.holdfast.server.admin.Schemas;
import dev.holdfast.server.node.ApplicationJar;
import dev.holdfast.server.node.NodeConfig;
import dev.holdfast.server.node.NodeServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.LoggerFactory;

/** Three real nodes and their coordinator, all in this process. */
final class DevCluster implements AutoCloseable {
  private final ClusterFolder folder;
  private final Shape shape;
  private final List<NodeServer> nodes = new ArrayList<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("dev").factory());

  private final Future<ClusterSettings> founded;
  private Map<String, String> settings;

  /** Begins to start the coordinator, which takes about as long as loading the nodes' libraries. */
  DevCluster(ClusterFolder folder, Shape shape, Map<String, String> settings) {
    this.settings = settings;
    this.folder = folder;
    this.shape = shape;
    var _ = LoggerFactory.getILoggerFactory(); // SLF4J complains if two threads race to set it up.
    founded = threads.submit(this::startCoordinator);
  }

  private ClusterSettings startCoordinator() throws IOException, InterruptedException {
    var member =
        new EnsembleMember(
            new MemberConfig(
                shape.ensemble(),
                1,
                folder.dataOf("c1"),
                folder.runFolderOf("c1"),
                Set.of(),
                Security.OFF));
    Future<?> running =
        threads.submit(() -> {
          member.run();
          return member;
        });
    while (!member.isServing()) {
      if (running.isDone()) {
        var _ = resultOf(running);
      }
      Thread.sleep(10);
    }
    return Founding.initialise(servers(), Security.OFF, shape.newSettings());
  }

  /**
   * Starts the nodes on a jar, in place of any that are running.
   *
   * @throws IllegalArgumentException if the jar may not follow the earlier ones, and then stops
   *     none
   */
  synchronized void run(Path jar) throws IOException, InterruptedException {
    if (!nodes.isEmpty()) {
      try (var coordinator = ZooKeeperCoordinator.connect(servers(), Security.OFF, Runnable::run)) {
        Schemas.with(
            ApplicationJar.declarations(jar, settings), coordinator.schemas().read().history());
      }
      close();
    }
    var starts = new ArrayList<Future<NodeServer>>();
    for (int number = 1; number <= shape.nodes(); number++) {
      NodeConfig config = configOf(number, jar);
      var _ = resultOf(founded);
      starts.add(threads.submit(() -> NodeServer.start(config)));
    }
    for (Future<NodeServer> start : starts) {
      nodes.add(resultOf(start));
    }
  }

  /** Has the nodes reload the application, and keeps the settings for later jars. */
  synchronized void changeSettings(Map<String, String> changed) {
    settings = changed;
    nodes.forEach(node -> node.changeSettings(changed));
  }

  synchronized boolean isRunning() {
    return nodes.size() == shape.nodes();
  }

  /** Stops the nodes. The coordinator lasts as long as the process. */
  @Override
  public synchronized void close() {
    try (var stopping = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(node -> stopping.execute(node::closeWithoutHandover));
    }
    nodes.clear();
  }

  private NodeConfig configOf(int number, Path jar) throws IOException {
    String name = "n" + number;
    var words =
        new ArrayList<>(List.of("node", "--rehearsal=0s", "--name=" + name, "--app=" + jar));
    words.addAll(List.of("--data=" + folder.dataOf(name), "--run-dir=" + folder.runFolderOf(name)));
    words.addAll(List.of("--coordinator=" + servers(), "--port=" + shape.portOf(number)));
    settings.forEach((key, value) -> words.add("--set=" + key + "=" + value));
    var parsed = Commands.commandLine(Map.of()).parseArgs(words.toArray(String[]::new));
    return ((NodeCommand) parsed.subcommand().commandSpec().userObject()).config();
  }

  private String servers() {
    return shape.ensemble().connectString();
  }

  private static <T> T resultOf(Future<T> task) throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }
}
