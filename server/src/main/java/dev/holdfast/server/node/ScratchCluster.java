package dev.holdfast.server.node;

import dev.holdfast.host.folder.Folders;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.server.backup.BackupTarget;
import dev.holdfast.server.backup.Uploads;
import dev.holdfast.server.bucket.Location;
import dev.holdfast.server.link.Jars;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.metrics.Metrics;
import dev.holdfast.server.metrics.ShardMonitor;
import dev.holdfast.server.process.HeapBudget;
import dev.holdfast.server.process.SocketBudget;
import dev.holdfast.server.rehearsal.ScratchCoordinator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Three whole nodes inside this process, which share nothing with the real one but its code. They
 * have their own folder, coordinator, threads and metrics, and listen on loopback only.
 */
final class ScratchCluster {
  private static final int NODES = 3;

  /** Each other node dials two lanes, and may dial again before its first tries have closed. */
  private static final int PEER_STRANGERS_MAX = 4 * (NODES - 1);

  /**
   * A real node checkpoints, reads its store and evicts only after more traffic than a rehearsal
   * has. With these bounds, a throw-away node does all that within a second.
   */
  private static final long CHECKPOINT_BYTES = 1 << 20;

  private static final long CACHE_BYTES = 2 << 20;
  private static final long UNAPPLIED_BYTES_MAX = 4 << 20;

  /** With bounds so many times as large, an object can grow as it does in a real rush. */
  private static final int ROOMY_SCALE = 16;

  /** It sets the balancer's pace, whose first message would otherwise come in a real rush. */
  private static final long GRACE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long RUSH_WRITES_PER_SECOND = 20_000;

  /** Long enough for most clients to queue up, and far too short for a takeover. */
  private static final long STALL_NANOS = Duration.ofMillis(15).toNanos();

  /**
   * It hears from the coordinator late, as real nodes often do. A change of owner then takes
   * further kinds of message (D11), whose first would throw away all the code that reads a link.
   */
  private static final NodeId LATE_NODE = new NodeId("scratch-2");

  private static final long LATE_NANOS = Duration.ofMillis(80).toNanos();

  private static final Duration CRASH_TIME_MAX = Duration.ofSeconds(2);

  private static final Executor THREAD_EACH = Thread.ofPlatform().name("rehearsal").daemon()::start;

  private final NodeConfig real;
  private final int scale;
  private final Path folder;
  private final Path runFolder;
  private final ScratchCoordinator coordinator = new ScratchCoordinator(NODES);
  private final SocketBudget sockets;
  private final List<Assembly> nodes = new ArrayList<>();

  /** Those that have halted, and whose stores are open for their last turns. */
  private final List<Assembly> inTurns = new ArrayList<>();

  private final Map<Assembly, Engine> engines = new ConcurrentHashMap<>();

  interface Scene {
    void play() throws InterruptedException;
  }

  /** Of the real node's configuration it takes only timings, bounds and credentials. */
  ScratchCluster(NodeConfig real, Path folder, boolean cramped) {
    this(real, folder, cramped, sharedSockets());
  }

  ScratchCluster(NodeConfig real, Path folder, boolean cramped, SocketBudget sockets) {
    this.sockets = sockets;
    scale = cramped ? 1 : ROOMY_SCALE;
    this.real = real;
    this.folder = folder;
    byte[] place = folder.toAbsolutePath().toString().getBytes(StandardCharsets.UTF_8);
    runFolder = real.runFolder().resolve("rehearsal-" + UUID.nameUUIDFromBytes(place));
  }

  /** Returns where the nodes serve clients. They store {@code format}, as the real node does. */
  List<InetSocketAddress> start(AppDefinition appDefinition, int format) {
    var starts = new ArrayList<CompletableFuture<InetSocketAddress>>();
    for (int i = 1; i <= NODES; i++) {
      var name = new NodeId("scratch-" + i);
      var metrics = Metrics.withoutProcess();
      var node = new Assembly(configOf(name), metrics, sockets, PEER_STRANGERS_MAX);
      nodes.add(node);
      starts.add(
          CompletableFuture.supplyAsync(
              () -> start(name, node, appDefinition, metrics, format), THREAD_EACH));
    }
    CompletableFuture.allOf(starts.toArray(CompletableFuture[]::new)).join();
    return starts.stream().map(CompletableFuture::join).toList();
  }

  /** Holds one node up for a moment, after which it meets queues and makes large batches. */
  void stallOne() {
    Assembly node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    node.loop().execute(() -> LockSupport.parkNanos(STALL_NANOS));
  }

  /** Announces a rush on one shard, so that the balancer moves others out of its way. */
  void expectRush() {
    Assembly last = nodes.getLast();
    var replicator = Objects.requireNonNull(engines.get(last)).node().replicator();
    int shard = ThreadLocalRandom.current().nextInt(NODES);
    last.loop().execute(() -> replicator.expect(shard, RUSH_WRITES_PER_SECOND, GRACE_NANOS));
  }

  /** Runs {@code scene} while no socket is left, so that dials and watchers are turned away. */
  void withoutSpareSockets(Scene scene) throws InterruptedException {
    int spare = -sockets.excess();
    for (int i = 0; i < spare; i++) {
      sockets.take();
    }
    try {
      scene.play();
    } finally {
      for (int i = 0; i < spare; i++) {
        sockets.giveBack();
      }
    }
  }

  /** One node gives its shards away. */
  void handOverFirst() {
    Assembly first = nodes.getFirst();
    first
        .loop()
        .execute(Objects.requireNonNull(engines.get(first)).node().replicator()::handOverAll);
  }

  /** The last of the nodes stops without a word, and the others take its shards over. */
  void crashLast() throws Exception {
    Assembly last = nodes.removeLast();
    last.halt();
    if (!last.closeStore(CRASH_TIME_MAX)) {
      inTurns.add(last);
    }
  }

  /** Stops the nodes. Their turns may go on. */
  void halt() throws Exception {
    while (!nodes.isEmpty()) {
      inTurns.add(nodes.getLast());
      nodes.removeLast().halt();
    }
  }

  /** Once halted, returns whether all turns end in time. */
  boolean awaitTurns(long deadlineNanos) throws Exception {
    for (Assembly node : List.copyOf(inTurns)) {
      if (node.closeStore(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
        inTurns.remove(node);
      }
    }
    return inTurns.isEmpty();
  }

  void dismissTurns() {
    inTurns.forEach(Assembly::dismissTurns);
  }

  /** Stops the nodes, and deletes all that they stored. */
  void discard() throws Exception {
    halt();
    var _ = awaitTurns(System.nanoTime() + CRASH_TIME_MAX.toNanos());
    Folders.deleteTree(folder);
    Folders.deleteTree(runFolder);
  }

  private InetSocketAddress start(
      NodeId name, Assembly node, AppDefinition appDefinition, Metrics metrics, int format) {
    try {
      Engine engine =
          node.join(
              appDefinition, coordinator.membership(newsFor(name, node)), Jars.ANY, _ -> true);
      node.data().raiseFormat(format);
      real.backup().ifPresent(target -> uploadBeside(name, node, engine, target.retention()));
      coordinator.advertise(name, node.servePeers(engine, ShardMonitor.silent(metrics)));
      engines.put(node, engine);
      InetSocketAddress address =
          node.serveClients(appDefinition, engine, real.security().operators()).address();
      // A process's first scrape shows new classes to sorts and streams that requests use too.
      var _ = metrics.scrape();
      return address;
    } catch (IOException | InterruptedException | RuntimeException failure) {
      coordinator.abandon(failure);
      throw new CompletionException(failure);
    }
  }

  /** Dated entries and messages take branches of their own. Nothing goes to the real place. */
  private void uploadBeside(NodeId name, Assembly node, Engine engine, Duration retention) {
    var target = new BackupTarget(new Location.Folder(folder), retention);
    node.keep(
        new Uploads(
            target,
            folder.resolve(name.name()),
            "backup",
            node.loop(),
            engine.node(),
            () -> new byte[0]));
  }

  private static Executor newsFor(NodeId name, Assembly node) {
    Loop loop = node.loop();
    return name.equals(LATE_NODE) ? news -> loop.execute(() -> loop.after(LATE_NANOS, news)) : loop;
  }

  /** The other ends of the nodes' sockets are in this process too, and so is the real node. */
  private static SocketBudget sharedSockets() {
    int spare = SocketBudget.ofThisProcess().max() / 3 - NODES * PEER_STRANGERS_MAX;
    return new SocketBudget(Math.clamp(spare, 1, HeapBudget.ofThisProcess().connectionsMax()));
  }

  private Settings hastened(Settings real) {
    return new Settings(
        real.heartbeatNanos(),
        real.silenceNanos(),
        real.retryNanos(),
        real.deferenceNanos(),
        real.applyNanos(),
        GRACE_NANOS,
        real.repairBytesPerSecond(),
        real.batchBytes(),
        real.windowBytes(),
        Math.min(real.unappliedBytesMax(), scale * UNAPPLIED_BYTES_MAX),
        real.retainedBytesMax(),
        scale * CHECKPOINT_BYTES);
  }

  private Limits withSmallCache(Limits real) {
    long cacheBytes = Math.clamp(real.nodeCacheBytes() / 8, CACHE_BYTES, scale * CACHE_BYTES);
    return real.withMemory(
        real.nodeWaitingBytes(), cacheBytes, real.nodeWindowBytes(), real.nodeViewBytes());
  }

  private NodeConfig configOf(NodeId name) {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new NodeConfig(
        name,
        "scratch",
        "scratch",
        1,
        folder.resolve(name.name()),
        runFolder,
        "",
        anyPort,
        anyPort,
        anyPort,
        anyPort,
        real.security(),
        /* allowsAnonymous= */ false,
        real.web(),
        real.application(),
        Map.of(),
        hastened(real.replication()),
        withSmallCache(real.limits()),
        real.rehearsal(),
        Optional.empty());
  }
}
