package dev.holdfast.server.node;

import dev.holdfast.api.Application;
import dev.holdfast.replication.Replicator;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.port.Ports;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.runtime.Node;
import dev.holdfast.runtime.app.Blueprint;
import dev.holdfast.runtime.app.Router;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.server.admin.AdminService;
import dev.holdfast.server.admin.AdminService.Desk;
import dev.holdfast.server.admin.Inspector;
import dev.holdfast.server.admin.Orders;
import dev.holdfast.server.call.HttpCalls;
import dev.holdfast.server.coordinator.Addresses;
import dev.holdfast.server.coordinator.Applicant;
import dev.holdfast.server.coordinator.ZooKeeperCoordinator;
import dev.holdfast.server.disk.DataFolder;
import dev.holdfast.server.disk.MappedMarkFile;
import dev.holdfast.server.disk.RoomProbe;
import dev.holdfast.server.disk.SegmentedLog;
import dev.holdfast.server.feed.FeedLimits;
import dev.holdfast.server.feed.Watchers;
import dev.holdfast.server.http.Gateway;
import dev.holdfast.server.http.HttpLimits;
import dev.holdfast.server.http.HttpServer;
import dev.holdfast.server.http.Service;
import dev.holdfast.server.loop.Halt;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.metrics.Metrics;
import dev.holdfast.server.metrics.ShardMonitor;
import dev.holdfast.server.turn.Workers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.random.RandomGeneratorFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node, with a real disk, real sockets and a real coordinator. */
public final class NodeServer implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(NodeServer.class);
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int HTTP_THREADS = Math.clamp(CORES / 4, 1, 4);
  private static final int TURN_THREADS = Math.clamp(CORES / 2, 2, 8);
  private static final Duration HAND_OVER_PATIENCE = Duration.ofSeconds(3);
  private static final Duration DRAIN_PATIENCE = Duration.ofSeconds(3);
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(10);

  private final NodeConfig config;
  private final Metrics metrics = new Metrics();
  private final Instruments instruments = new Instruments(metrics);
  private final Loop loop = new Loop("loop");

  /** The latest first, which is the order in which they are closed. */
  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  private final AtomicBoolean stopping = new AtomicBoolean();
  private final CountDownLatch stopped = new CountDownLatch(1);
  private volatile @Nullable Running running;

  private record Running(Replicator replicator, HttpServer http, Desk desk) {}

  private NodeServer(NodeConfig config) {
    this.config = config;
  }

  /**
   * Starts a node, and returns once it takes requests. It waits for as long as the coordinator is
   * away. The message of an {@link IOException} or {@link IllegalArgumentException} tells the
   * operator what to change.
   */
  public static NodeServer start(NodeConfig config) throws IOException, InterruptedException {
    var server = new NodeServer(config);
    try {
      server.open();
      return server;
    } catch (IOException | InterruptedException | RuntimeException failure) {
      server.close();
      throw failure;
    }
  }

  public void awaitStopped() throws InterruptedException {
    stopped.await();
  }

  /**
   * Hands the node's shards over, answers the requests in hand, and stops. Neither is needed for
   * safety, so it gives up on whatever takes too long.
   */
  @Override
  public void close() {
    if (stopping.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("stop").start(this::stop);
    }
    try {
      if (!stopped.await(STOP_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
        log.warn("Gave up on stopping in good order");
        stopped.countDown();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void open() throws IOException, InterruptedException {
    Application application = ApplicationJar.load(config.application());
    Blueprint blueprint = Blueprint.of(application, config.settings());
    keep(new HttpServer("admin", config.admin(), 1, HttpLimits.forOperators(), this::adminService));

    var coordinator = keep(ZooKeeperCoordinator.connect(config.coordinator(), loop));
    Engine engine = assemble(coordinator, blueprint, runtimePorts(application));
    Node node = engine.node();
    var shards = new ShardMonitor(metrics);
    engine.links().listen(config.peer());
    engine.start(shards).join();
    HttpServer http = serveClients(node, blueprint.router());

    instruments.watch(node, loop, shards);
    instruments.watch(engine.links());
    var inspector = new Inspector(loop, node, blueprint, engine.census(), coordinator);
    running =
        new Running(
            node.replicator(), http, new Desk(inspector, new Orders(engine.census(), coordinator)));
    log.info("{} is ready for requests on {}", config.name(), http.address());
  }

  /** Opens the disk, registers this run, and builds the node from what the two of them say. */
  private Engine assemble(
      ZooKeeperCoordinator coordinator, Blueprint blueprint, RuntimePorts runtime)
      throws IOException, InterruptedException {
    String cluster = coordinator.settings().id();
    var data =
        keep(DataFolder.open(config.data(), cluster, config.name(), loop, NodeServer::diskFailed));
    var mark = MappedMarkFile.open(config.runFolder(), cluster, config.name());
    FoundDisk found = data.takeFound();
    Registration registration = coordinator.join(applicant(data.disk(), found));
    SegmentedLog wal = data.startLog(registration.self().run());
    keep(new RoomProbe(config.data().resolve("room"), NodeServer::diskFailed));
    instruments.watch(wal);
    instruments.watch(data.store());
    return loop.ask(() ->
            new Engine(
                loop,
                coordinator,
                registration,
                network ->
                    new Node(
                        registration,
                        found,
                        new Ports(network, wal, mark, data.store(), coordinator),
                        config.replication(),
                        blueprint,
                        runtime,
                        config.limits())))
        .join();
  }

  private Applicant applicant(long disk, FoundDisk found) {
    InetSocketAddress peer = config.advertisedPeer();
    var addresses =
        new Addresses(
            peer,
            InetSocketAddress.createUnresolved(peer.getHostString(), config.http().getPort()),
            InetSocketAddress.createUnresolved(peer.getHostString(), config.admin().getPort()));
    long lastRun = found.checkpoint() == null ? 0 : found.checkpoint().run();
    return new Applicant(
        config.name(), config.zone(), disk, lastRun, addresses, found.folded().keySet());
  }

  private RuntimePorts runtimePorts(Application application) {
    var workers = keep(new Workers(TURN_THREADS, application.getClass().getClassLoader()));
    loop.every(Settings.TICK_NANOS, workers::inspect);
    instruments.watch(workers);
    byte[] seed = new byte[48];
    new SecureRandom().nextBytes(seed);
    var random = RandomGeneratorFactory.of("L64X256MixRandom").create(seed);
    return new RuntimePorts(
        loop, workers, new SystemClock(), random, keep(new HttpCalls(loop)), metrics);
  }

  private HttpServer serveClients(Node node, Router router) throws IOException {
    var limits = HttpLimits.forClients();
    var watchers =
        keep(
            new Watchers(
                FeedLimits.within(limits.connectionsMax()),
                (feed, joiner) -> loop.execute(() -> node.watch(feed, joiner))));
    Function<Loop, Service> gateways =
        thread -> new Gateway(thread, loop, router, node::submit, watchers::accept);
    var http = keep(new HttpServer("http", config.http(), HTTP_THREADS, limits, gateways));
    instruments.watch(http);
    instruments.watch(watchers);
    return http;
  }

  private AdminService adminService(Loop thread) {
    return new AdminService(
        thread,
        metrics,
        () -> running != null && !stopping.get(),
        () -> running == null ? null : running.desk());
  }

  private void stop() {
    try {
      Running now = running;
      if (now != null) {
        handOver(now.replicator());
        now.http().drain(DRAIN_PATIENCE);
      }
      // The loop goes first: nothing may use the log or the store once they are closed.
      loop.close();
      for (AutoCloseable part : parts) {
        part.close();
      }
      log.info("{} has stopped", config.name());
    } catch (Exception failure) {
      log.warn("Failed to stop in good order", failure);
    } finally {
      stopped.countDown();
    }
  }

  /** Requests keep being served meanwhile, and are forwarded as their shards leave. */
  private void handOver(Replicator replicator) throws InterruptedException {
    log.info("{} is stopping, and hands its shards over", config.name());
    loop.execute(replicator::handOverAll);
    long deadline = System.nanoTime() + HAND_OVER_PATIENCE.toNanos();
    while (!loop.ask(replicator::ownsNothing).join()) {
      if (System.nanoTime() - deadline > 0) {
        log.info("No other node took the remaining shards in time");
        return;
      }
      Thread.sleep(Duration.ofNanos(Settings.TICK_NANOS));
    }
  }

  private <T extends AutoCloseable> T keep(T part) {
    parts.addFirst(part);
    return part;
  }

  private static void diskFailed(Throwable cause) {
    Halt.because("its disk has failed", cause);
  }
}
