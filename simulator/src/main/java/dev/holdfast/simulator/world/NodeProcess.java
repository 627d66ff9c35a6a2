package dev.holdfast.simulator.world;

import dev.holdfast.replication.Replicator;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.port.Ports;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.node.Node;
import dev.holdfast.runtime.node.shard.Shards;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.port.TimeLimit;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Loop;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.core.Time;
import dev.holdfast.simulator.disk.FakeArchive;
import dev.holdfast.simulator.disk.FakeLog;
import dev.holdfast.simulator.disk.FakeStore;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One run of the production {@link Node}, wired to fakes where the server has the real things. */
public final class NodeProcess {
  private record Socket(NodeId peer, Network.Lane lane) {}

  /** The eight checks after which a node counts a peer as silent span at least this long. */
  private static final long SILENCE_NANOS = Time.millis(1_750);

  private final Cluster cluster;
  private final Machine machine;
  private final Loop loop;
  private final Dice dice;
  private final long origin;
  private final Workers workers;
  private final Executor toLoop;
  private final FakeCalls calls;
  private final FakeStore store;
  private final FakeArchive archive;
  private final Node node;
  private final Reporter reporter;
  private final Loop.Source ticks;
  private final Map<Socket, Loop.Source> sockets = new HashMap<>();
  private boolean ready;
  private long restNanos;
  private final Map<NodeId, Long> heardAt = new HashMap<>();
  private final Map<NodeId, Long> silenceEndedAt = new HashMap<>();
  private final long startedAt;
  private final SwitchableJar jar;
  private boolean rightlyCutOff;
  private long ticksCutOff;

  NodeProcess(
      Cluster cluster,
      Machine machine,
      Loop loop,
      Dice dice,
      Registration registration,
      FoundDisk found) {
    this.cluster = cluster;
    this.machine = machine;
    this.loop = loop;
    this.dice = dice;
    startedAt = cluster.scheduler.now();
    origin = dice.between(-Time.seconds(1_000_000), Time.seconds(1_000_000));
    workers = new Workers(cluster, machine, loop, dice.fork());
    ticks = loop.newSource();
    Loop.Source tasks = loop.newSource();
    toLoop = task -> workers.afterTask(() -> tasks.post(task));
    calls = new FakeCalls(cluster, machine, loop, toLoop);
    Ports ports = ports(registration.self());
    store = (FakeStore) ports.store();
    archive = (FakeArchive) ports.archive();
    jar = new SwitchableJar(cluster.application);
    node =
        new Node(
            registration,
            found,
            ports,
            cluster.layout.settings(),
            cluster.allowsDeploys ? jar.forNode() : cluster.application,
            runtimePorts(),
            cluster.layout.limits());
    cluster.restore.ifPresent(node.shards()::requireRestore);
    cluster.backups.ifPresent(it -> node.backUpTo(it.siteOf(registration.self(), loop)));
    reporter = new Reporter(cluster, node.replicator());
    loop.afterEachBurst(this::flush, reporter::checkCommitted);
    if (registration.previousRun() > 0) {
      cluster.story.reach(Moment.RESTART, machine.id(), () -> "run " + registration.self().run());
    }
    node.start(() -> {
      ready = true;
      machine.verdictSaved();
    });
    scheduleTick();
  }

  /** Has another jar serve from this moment on. */
  public void switchTo(AppDefinition load) {
    cluster.story.reach(Moment.JAR_SWITCHED, machine.id(), () -> "to build " + load.build());
    jar.switchTo(load);
  }

  /** Runs {@code action} on the loop, as something from a connection of its own would. */
  public void post(Consumer<Node> action) {
    loop.newSource().post(() -> action.accept(node));
  }

  /** Like {@link #post}, for one connection, whose actions keep their order. */
  public Consumer<Consumer<Node>> connect() {
    Loop.Source source = loop.newSource();
    return action -> source.post(() -> action.accept(node));
  }

  /** Each process counts from somewhere else, so that no one gets away with comparing counts. */
  public long nanos() {
    return origin + cluster.scheduler.now();
  }

  /** What all its workers' tasks so far have cost, by the machine's {@link WorkCosts}. */
  public long workNanos() {
    return workers.busyNanos();
  }

  public boolean isPaused() {
    return loop.isPaused();
  }

  public boolean hasAttemptUnderWay() {
    return !calls.isIdle();
  }

  void onClockStep(long millis) {
    calls.onClockStep(millis);
  }

  public boolean isDead() {
    return loop.isDead();
  }

  public boolean isCutOff() {
    return node.isCutOff();
  }

  /** For how many ticks, in all, the node has taken itself to be cut off after a real silence. */
  public long ticksCutOff() {
    return ticksCutOff;
  }

  /** Whether half of the voters of an object's shard have really been silent, since a moment. */
  public boolean hasLostTouchWith(ObjectAddress object, long since) {
    var map = replicator().map();
    var voters = votersOf(Objects.requireNonNull(map.record(object.shard(map))));
    long silent =
        voters.stream()
            .filter(it -> isSilent(it) || silenceEndedAt.getOrDefault(it, -1L) >= since)
            .count();
    return 2 * silent >= voters.size();
  }

  /** For looking at, between steps. To act on it, {@link #post}. */
  public Replicator replicator() {
    return node.replicator();
  }

  /** For looking at, between steps. */
  public Shards shards() {
    return node.shards();
  }

  boolean isReady() {
    return ready;
  }

  Optional<ShardStatus> status(int shard) {
    return replicator().status().stream().filter(s -> s.record().shard() == shard).findFirst();
  }

  public FakeStore store() {
    return store;
  }

  public FakeArchive archive() {
    return archive;
  }

  void died() {
    reporter.died();
  }

  private Ports ports(Peer self) {
    var folder = machine.folder();
    return new Ports(
        cluster.network().listen(self, new Inbound()),
        new FakeLog(folder, self.run(), machine.drive(), loop),
        machine.mark(),
        new FakeStore(
            self.node(),
            folder,
            machine.drive(),
            loop,
            cluster.story,
            cluster.witness,
            workers::onRead),
        new FakeArchive(self.node(), machine.drive(), loop, cluster.story),
        cluster.coordinator().connect(self, loop, new Inbound()));
  }

  private RuntimePorts runtimePorts() {
    var clock =
        new Clock() {
          @Override
          public long nanos() {
            workers.onClockRead();
            return NodeProcess.this.nanos() + workers.spentNanos();
          }

          @Override
          public long wallMillis() {
            workers.mayBlock();
            return cluster.wallMillis() + machine.clockErrorMillis();
          }
        };
    return new RuntimePorts(
        toLoop,
        workers,
        clock,
        dice.generator(),
        new CappedCalls(calls, cluster.connectionCap(), loop),
        Reporter.metrics(cluster, machine),
        TimeLimit.NONE,
        () -> false,
        () -> 0,
        () -> 0,
        () -> cluster.format);
  }

  private void scheduleTick() {
    loop.offLoop(
        Settings.TICK_NANOS,
        () ->
            ticks.post(() -> {
              calls.tick();
              tickUnlessResting();
              scheduleTick();
            }));
  }

  private void flush() {
    node.flush();
    node.setAlarm(nanos -> loop.offLoop(nanos, () -> ticks.post(() -> {})));
  }

  /** As the server does, this keeps an idle node waiting for as long as it says that it can. */
  private void tickUnlessResting() {
    restNanos = Math.min(restNanos, node.nanosUntilTick()) - Settings.TICK_NANOS;
    if (restNanos <= 0) {
      node.tick();
      rightlyCutOff = node.isCutOff() && (rightlyCutOff || hasSilentMajority());
      ticksCutOff += rightlyCutOff ? 1 : 0;
      reporter.countEvictions(node.stats());
      restNanos = Long.MAX_VALUE;
    }
  }

  /** Whether the network has lately brought nothing from most voters of some shard. */
  private boolean hasSilentMajority() {
    var map = replicator().map();
    return IntStream.range(0, map.shardCount())
        .mapToObj(map::record)
        .filter(Objects::nonNull)
        .map(this::votersOf)
        .anyMatch(voters -> 2 * voters.stream().filter(this::isSilent).count() > voters.size());
  }

  private List<NodeId> votersOf(ShardMetadata shard) {
    return shard.electors().stream().filter(it -> !replicator().isBarred(it)).toList();
  }

  private boolean isSilent(NodeId peer) {
    return !peer.equals(machine.id())
        && cluster.scheduler.now() - heardAt.getOrDefault(peer, startedAt) >= SILENCE_NANOS;
  }

  private final class Inbound implements FakeNetwork.Listener, FakeCoordinator.Hints {
    @Override
    public void onFrame(Frame frame) {
      long ownRun = replicator().self().run();
      if (Generation.numberOf(frame.from().run()) != Generation.numberOf(ownRun)) {
        return; // R4. Real links refuse another generation when they open.
      }
      socket(frame.from().node(), frame.lane())
          .post(() -> {
            cluster.story.whisper(
                machine, () -> "from " + frame.from().node() + ": " + Words.ofFrame(frame.bytes()));
            cluster.witness.received(frame);
            if (isSilent(frame.from().node())) {
              silenceEndedAt.put(frame.from().node(), cluster.scheduler.now());
            }
            heardAt.put(frame.from().node(), cluster.scheduler.now());
            node.onFrame(frame.from(), frame.bytes());
          });
    }

    @Override
    public void onLinkClosed(NodeId peer) {
      socket(peer, Network.Lane.LIVE).post(() -> node.onLinkClosed(peer));
    }

    @Override
    public void learn(ShardMetadata record) {
      replicator().map().learnFromCoordinator(record);
    }

    @Override
    public void keepReceipt(Generation generation, long notes) {
      machine.folder().keepReceipt(generation, notes);
    }

    @Override
    public void learn(Roster roster) {
      replicator().onRoster(roster);
    }

    private Loop.Source socket(NodeId peer, Network.Lane lane) {
      return sockets.computeIfAbsent(new Socket(peer, lane), _ -> loop.newSource());
    }
  }
}
