package dev.holdfast.cli;

import static java.net.HttpURLConnection.HTTP_OK;

import dev.holdfast.cli.Children.Child;
import dev.holdfast.cli.operate.Http;
import dev.holdfast.coordinator.Founding;
import dev.holdfast.coordinator.Rebuilding;
import dev.holdfast.coordinator.ZooKeeperCoordinator;
import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.server.disk.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/** The processes of a cluster on this machine. It starts them once, and never restarts one. */
final class LocalCluster implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REPORT_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterFolder folder;
  private final Shape shape;
  private final Recipes recipes;
  private final Http http;
  private final BlockingQueue<Child> deaths = new LinkedBlockingQueue<>();
  private final Children coordinators = new Children(deaths::add);
  private final Children nodes = new Children(deaths::add);

  LocalCluster(ClusterFolder folder, Shape shape, Recipes recipes) throws IOException {
    this.folder = folder;
    this.shape = shape;
    this.recipes = recipes;
    http = new Http(recipes.tls());
  }

  /** Returns once every node is ready and every shard has an owner. */
  ClusterFile start(Beginning beginning) throws IOException, InterruptedException {
    System.out.printf("Starting %d nodes in %s%n", shape.nodes(), folder.path());
    String servers = shape.ensemble().connectString();
    boolean hasData = hasData();
    List<ClusterFile.Coordinator> members = startCoordinators();
    Path tls = recipes.tls();
    Security security = tls == null ? Security.OFF : Security.load(tls);
    List<NodeId> barred =
        hasData
            ? await("the coordinator", () -> Founding.barredNodes(servers, security))
            : List.of();
    var running =
        new ClusterFile(startNodes(barred), servers, members, tls == null ? null : tls.toString());
    if (hasData && !await("the coordinator", () -> Founding.isDone(servers, security))) {
      System.out.println("The coordinator's data is gone. Rebuilding it from the nodes' disks");
      Set<NodeId> all =
          running.nodes().stream().map(node -> new NodeId(node.name())).collect(Collectors.toSet());
      var outcome =
          await(
              "the rebuild",
              () -> Rebuilding.run(servers, security, all, Set.of(), Set.of(), REPORT_TIMEOUT));
      System.out.println(RebuildCoordinatorCommand.describe(outcome));
    }
    if (!beginning.backup().equals(shape.backup())
        && !await("the coordinator", () -> Founding.isDone(servers, security))) {
      // Only the backup has the schemas that the cluster must begin with.
      throw new IOException(
          "the cluster for backup %s has not been made yet: give --restore again"
              .formatted(shape.backup()));
    }
    await(
        "the coordinator",
        () -> Founding.initialise(servers, security, shape.newSettings(), beginning.schemas()));
    for (ClusterFile.Node node : running.nodes()) {
      await(
          node.name(),
          () -> poll(() -> http.status("GET", node.admin() + "/health/ready", "") == HTTP_OK));
    }
    try (var coordinator =
        await(
            "the coordinator",
            () -> ZooKeeperCoordinator.connect(servers, security, Runnable::run))) {
      await("the shards' owners", () -> poll(coordinator::isEveryShardOwned));
    }
    return running;
  }

  /** Never returns: the cluster lasts until the launcher is told to stop. */
  void reportDeaths() throws InterruptedException {
    while (true) {
      System.out.println(deaths.take().obituary());
    }
  }

  /** Nodes go first, since handing their shards over takes the coordinator. */
  @Override
  public void close() {
    nodes.stop(TIMEOUT);
    coordinators.stop(TIMEOUT);
  }

  /** Whether any node has joined a cluster before. */
  private boolean hasData() throws IOException {
    for (int number = 1; number <= shape.nodes(); number++) {
      if (DataFolder.clusterOf(folder.dataOf("n" + number)).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private List<ClusterFile.Coordinator> startCoordinators() throws IOException {
    var started = new ArrayList<ClusterFile.Coordinator>();
    for (int id = 1; id <= shape.coordinators(); id++) {
      String name = "c" + id;
      List<String> command = recipes.coordinator(id, name);
      started.add(
          new ClusterFile.Coordinator(
              name,
              coordinators.start(name, command, folder.logOf(name)),
              folder.dataOf(name).toString(),
              folder.runFolderOf(name).toString(),
              folder.logOf(name).toString(),
              command));
    }
    return started;
  }

  private List<ClusterFile.Node> startNodes(List<NodeId> barred) throws IOException {
    var started = new ArrayList<ClusterFile.Node>();
    for (int number = 1; number <= shape.nodes(); number++) {
      String name = "n" + number;
      if (barred.contains(new NodeId(name))) {
        System.out.println("Leaving out " + name + ", which was declared lost");
        continue;
      }
      List<String> command = recipes.node(number, name);
      started.add(
          new ClusterFile.Node(
              name,
              nodes.start(name, recipes.firstNode(number, name), folder.logOf(name)),
              http.origin(Ports.onLoopback(shape.portOf(number))),
              http.origin(Ports.onLoopback(shape.portOf(number) + 1)),
              shape.zoneOf(number),
              folder.dataOf(name).toString(),
              folder.runFolderOf(name).toString(),
              folder.logOf(name).toString(),
              command));
    }
    return started;
  }

  /** Runs a step that may take any time, and gives up on it if a process dies meanwhile. */
  private <T> T await(String what, Callable<T> step) throws IOException, InterruptedException {
    var task = new FutureTask<>(step);
    Thread.startVirtualThread(task);
    long reminder = System.nanoTime() + TIMEOUT.toNanos();
    try {
      while (true) {
        try {
          return task.get(POLL.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          Child dead = deaths.poll();
          if (dead != null) {
            throw new IOException(dead.obituary() + ", which ends:\n" + dead.lastWords());
          }
          if (System.nanoTime() - reminder > 0) {
            System.out.println("Still waiting for " + what);
            reminder += TIMEOUT.toNanos();
          }
        }
      }
    } catch (ExecutionException e) {
      throw new IOException("while waiting for " + what + ": " + e.getCause(), e);
    } finally {
      task.cancel(true);
    }
  }

  private static boolean poll(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(POLL);
    }
    return true;
  }
}
