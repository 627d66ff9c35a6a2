package dev.holdfast.server.node;

import com.sun.management.ThreadMXBean;
import dev.holdfast.api.Application;
import dev.holdfast.coordinator.Applicant;
import dev.holdfast.coordinator.Membership;
import dev.holdfast.host.log.Halt;
import dev.holdfast.host.security.Tls;
import dev.holdfast.host.thread.Precedence;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.port.Ports;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.recovery.Progress;
import dev.holdfast.replication.recovery.Remembered;
import dev.holdfast.replication.recovery.StartNote;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.node.Node;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.sandbox.ApplicationLoader;
import dev.holdfast.sandbox.HeapReserve;
import dev.holdfast.server.call.AnswerFiles;
import dev.holdfast.server.call.HttpCalls;
import dev.holdfast.server.disk.DataFolder;
import dev.holdfast.server.disk.DiskFailure;
import dev.holdfast.server.disk.MappedMarkFile;
import dev.holdfast.server.disk.SegmentedLog;
import dev.holdfast.server.feed.CoreShortage;
import dev.holdfast.server.feed.FeedLimits;
import dev.holdfast.server.feed.Watchers;
import dev.holdfast.server.http.Atlas;
import dev.holdfast.server.http.Doorstep;
import dev.holdfast.server.http.Gateway;
import dev.holdfast.server.http.HttpLimits;
import dev.holdfast.server.http.HttpServer;
import dev.holdfast.server.http.Origins;
import dev.holdfast.server.http.Service;
import dev.holdfast.server.http.SideDoor;
import dev.holdfast.server.link.Jars;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.loop.Pulse;
import dev.holdfast.server.metrics.Metrics;
import dev.holdfast.server.metrics.Outcomes;
import dev.holdfast.server.metrics.ShardMonitor;
import dev.holdfast.server.process.HeapBudget;
import dev.holdfast.server.process.SocketBudget;
import dev.holdfast.server.socket.SocketServer;
import dev.holdfast.server.turn.FeedTimeLimit;
import dev.holdfast.server.turn.Workers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGeneratorFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parts that carry a node's requests, wired together. A process has one for the node that it
 * is, and a few more while it rehearses. They must be wired by the same lines, because compiled
 * code is thrown away when it meets a class, even a lambda's, that it was not compiled for.
 */
final class Assembly {
  private static final Logger LOG = LoggerFactory.getLogger(Assembly.class);
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int HTTP_THREADS = Math.clamp(CORES / 4, 1, 4);
  private static final int TURNS_MAX = HeapBudget.ofThisProcess().turnsMax();
  private static final int TURN_THREADS = Math.min(Math.clamp(CORES / 2, 2, 8), TURNS_MAX);

  private static final Duration TURN_TIMEOUT = Duration.ofSeconds(2);

  private final NodeConfig config;
  private final Metrics metrics;
  private final Instruments instruments;
  private final SocketBudget sockets;
  private final int peerStrangersMax;
  private final Loop loop = new Loop("loop");
  private final Pulse pulse = new Pulse(loop, Settings.TICK_NANOS);
  private final Lingers lingers = new Lingers(CORES, System::nanoTime);
  private final Outcomes feedOutcomes = new Outcomes();
  private final Workers workers;
  private @Nullable DataFolder data;
  private boolean isFounder;

  /** The latest first, which is the order in which they are closed. */
  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  Assembly(NodeConfig config, Metrics metrics, SocketBudget sockets, int peerStrangersMax) {
    this.peerStrangersMax = peerStrangersMax;
    this.sockets = sockets;
    this.config = config;
    this.metrics = metrics;
    instruments = new Instruments(metrics);
    workers =
        new Workers(
            TURN_THREADS,
            TURNS_MAX,
            Application.class.getClassLoader(),
            loop::isCurrent,
            loop::lingerNanos);
  }

  Loop loop() {
    return loop;
  }

  /** It exists once the node has joined. */
  DataFolder data() {
    return Objects.requireNonNull(data);
  }

  /** Whether it joined as one of a new cluster's first nodes, which all start together. */
  boolean isFounder() {
    return isFounder;
  }

  /** Opens the disk, registers this run, and builds the node from what the two of them say. */
  Engine join(
      AppDefinition appDefinition,
      Membership membership,
      Jars jars,
      Predicate<String> isStateChecked)
      throws IOException, InterruptedException {
    String cluster = membership.clusterId();
    var folder = DataFolder.open(config.data(), cluster, config.name(), loop, Assembly::diskFailed);
    data = folder;
    Generation promised = folder.promised();
    if (!membership.generation().mayFollow(promised)) {
      throw new IOException(membership.generation().whyReplacedBy(promised.number()));
    }
    Precedence.retireRocksThreads();
    var mark =
        MappedMarkFile.open(
            config.runFolder(), cluster, new ReplicaId(config.name(), folder.disk()));
    FoundDisk unapplied = folder.takeFound();
    folder.requireReleasedLayout(unapplied);
    FoundDisk read = folder.reapply(unapplied);
    boolean isOldCopy = isOldCopy(folder, read, membership);
    FoundDisk found = isOldCopy ? read.rolledBack() : read;
    // D9. An old copy keeps its old note, so that it is known again if this run saves no verdict.
    LongConsumer noteRun = isOldCopy ? _ -> {} : run -> noteRun(folder, run);
    Registration registration;
    try {
      registration =
          membership.join(applicant(folder.disk(), found, StartNote.markedRunOf(mark)), noteRun);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    isFounder = registration.isNew() && !registration.records().isEmpty();
    SegmentedLog wal = folder.startLog(registration.self().run());
    instruments.watch(wal);
    instruments.watch(folder.store());
    RuntimePorts runtime = runtimePorts(appDefinition);
    return loop.ask(() ->
            new Engine(
                loop,
                pulse,
                membership,
                registration,
                jars,
                config.security(),
                peerStrangersMax,
                metrics,
                network ->
                    new Node(
                        registration,
                        found,
                        new Ports(network, wal, mark, folder.store(), folder.archive(), membership),
                        config.replication(),
                        appDefinition.withCheckedState(isStateChecked),
                        runtime,
                        config.limits())))
        .join();
  }

  /** Returns once the node answers its peers, and says where. */
  InetSocketAddress servePeers(Engine engine, ShardMonitor shards) throws IOException {
    InetSocketAddress address = engine.links().listen(config.peer());
    engine.start(shards, workers::flush).join();
    instruments.watch(engine.node(), loop, shards);
    loop.linger(lingers.ofLoop(engine.node()::requestsInHand, CoreShortage.of(loop)));
    instruments.watch(engine.links());
    return address;
  }

  HttpServer serveClients(AppDefinition appDefinition, Engine engine, Tls tls) throws IOException {
    Node node = engine.node();
    String cluster = engine.membership().clusterId();
    var doorstep = new Doorstep(cluster, new Origins(!tls.equals(Tls.OFF), config.web().origins()));
    var atlas =
        new Atlas(
            cluster,
            node.replicator().map(),
            appDefinition::router,
            engine.membership()::httpAddress);
    var heap = HeapBudget.ofThisProcess();
    SocketBudget clients = sockets.part(heap.connectionsMax());
    var limits = HttpLimits.forClients(clients, heap.bytes(HeapBudget.Share.HTTP));
    long tripBytesMax = heap.bytes(HeapBudget.Share.FORWARDED_REQUESTS);
    var watchers =
        keep(
            new Watchers(
                FeedLimits.within(clients.max(), heap),
                clients,
                appDefinition.callerCheck(),
                CoreShortage.of(loop),
                (feed, joiner) -> loop.execute(() -> node.watch(feed, joiner))));
    var twoWay = keep(new SocketServer(loop, node::openSocket, watchers, heap));
    var sideDoor = new SideDoor();
    Function<Loop, Service> gateways =
        thread -> {
          var gateway =
              new Gateway(
                  thread,
                  loop,
                  appDefinition,
                  doorstep,
                  sideDoor,
                  atlas,
                  (request, done) -> {
                    lingers.onRequest();
                    return node.submit(request, watchers, done);
                  },
                  twoWay::upgrade,
                  tripBytesMax);
          if (!thread.equals(loop)) {
            thread.linger(lingers.ofHttpThread(gateway::requestsInHand));
          }
          return gateway;
        };
    // An HTTP thread waits for the authenticator, which the node's loop must never do.
    Loop shared = appDefinition.callerCheck().isEmpty() ? loop : null;
    var http =
        keep(new HttpServer("http", config.http(), tls, HTTP_THREADS, shared, limits, gateways));
    instruments.watch(http);
    instruments.watch(watchers);
    return http;
  }

  /** Stops as a crash would: it hands nothing over and answers nobody. */
  void stop() throws Exception {
    halt();
    var _ = closeStore(TURN_TIMEOUT);
  }

  /** The first half of {@link #stop}, which waits for no turn. */
  void halt() throws Exception {
    // The loop goes first: nothing may use the log or the store once they are closed.
    loop.close();
    workers.close();
    for (AutoCloseable part : parts) {
      part.close();
    }
  }

  /** A turn that found the store closed would halt the process, so a stuck one keeps it open. */
  boolean closeStore(Duration patience) throws Exception {
    boolean haveEnded = workers.awaitEnd(patience);
    if (data != null && haveEnded) {
      data.close();
    }
    return haveEnded;
  }

  /** For a node that has halted, and whose watchdog has ended with it. */
  void dismissTurns() {
    workers.dismiss();
  }

  private boolean isOldCopy(DataFolder folder, FoundDisk found, Membership membership)
      throws IOException, InterruptedException {
    var disk = new ReplicaId(config.name(), folder.runNote().disk());
    Optional<Peer> lastCounted = membership.lastRunOn(disk);
    Optional<Progress> progress = membership.progressOn(disk);
    if (folder.runNote().showsRollback(found, lastCounted, progress)) {
      LOG.warn("{} is an old copy: this node has run on a later state of it", config.data());
      return true;
    }
    return false;
  }

  private static void noteRun(DataFolder folder, long run) {
    try {
      folder.noteRun(run);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Applicant applicant(long disk, FoundDisk found, long markedRun) {
    Remembered remembered = Remembered.on(found);
    return new Applicant(
        config.name(),
        config.zone(),
        config.machine(),
        config.capacity(),
        disk,
        found.lastRun(),
        markedRun,
        config.addresses(),
        found.shardsHeld(),
        remembered.records(),
        found.shardsBehindTheirRecords(),
        remembered.members());
  }

  Outcomes feedOutcomes() {
    return feedOutcomes;
  }

  Instruments instruments() {
    return instruments;
  }

  private RuntimePorts runtimePorts(AppDefinition appDefinition) {
    pulse.add(workers::inspect, () -> workers.isIdle() ? Long.MAX_VALUE : 0);
    pulse.add(HeapReserve.INSTANCE::maintain, () -> Long.MAX_VALUE);
    instruments.watch(workers);
    byte[] seed = new byte[48];
    new SecureRandom().nextBytes(seed);
    var random = RandomGeneratorFactory.of("L64X256MixRandom").create(seed);
    return new RuntimePorts(
        loop,
        workers,
        new SystemClock(),
        random,
        keep(
            new HttpCalls(sockets)
                .preparedFor(appDefinition.destinations())
                .withFiles(new AnswerFiles(config.data().resolve("answers")))
                .withUrls(appDefinition::newestUrlOf)),
        metrics,
        new FeedTimeLimit(appDefinition::newest, feedOutcomes),
        workers::areSpinning,
        ManagementFactory.getPlatformMXBean(ThreadMXBean.class)::getCurrentThreadAllocatedBytes,
        () -> HeapReserve.INSTANCE.shortages() + ApplicationLoader.retirements(),
        data()::format);
  }

  /** The part is closed once the loop has stopped, and before the store is. */
  <T extends AutoCloseable> T keep(T part) {
    parts.addFirst(part);
    return part;
  }

  static void diskFailed(Throwable cause) {
    Halt.because(DiskFailure.reason(cause), cause);
  }
}
