package dev.holdfast.runtime.node.shard;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.OwnershipListener;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.runtime.admission.Credits;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.backup.upload.ContinuousBackup;
import dev.holdfast.runtime.guard.Initializers;
import dev.holdfast.runtime.legacy.Migrations;
import dev.holdfast.runtime.object.turn.Activations;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.port.RuntimeStats;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.runtime.port.TroubledCall;
import dev.holdfast.runtime.queue.parking.ParkedEvents;
import dev.holdfast.runtime.routing.Detours;
import dev.holdfast.runtime.routing.Forwarder;
import dev.holdfast.runtime.routing.Invocation;
import dev.holdfast.runtime.routing.Reception;
import dev.holdfast.runtime.routing.Sender;
import dev.holdfast.runtime.serving.feed.Subscribers;
import dev.holdfast.runtime.serving.reply.ReplyNotifier;
import dev.holdfast.runtime.serving.reply.ReplyWaiters;
import dev.holdfast.runtime.serving.request.KeyAges;
import dev.holdfast.runtime.serving.request.RefusalRoom;
import dev.holdfast.runtime.serving.socket.SocketSessions;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.work.call.Dispatchers;
import dev.holdfast.runtime.work.message.NodeMessages;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shards that a node is serving, and what they have in common. For the loop only. */
public final class Shards implements OwnershipListener.Factory, Reception {
  private static final int TROUBLED_CALLS_MAX = 1000;

  static {
    Initializers.runFrom(ObjectContext.class);
  }

  private final ShardMap map;
  private final StoreReader store;
  private final AppDefinition application;
  private final Subscribers subscribers;
  private final RuntimePorts ports;
  private final Activations activations;
  private final KeyAges keyAges = new KeyAges();
  private final RefusalRoom refusalRoom;
  private final Forwarder forwarder;
  private final Dispatchers dispatchers;
  private final ReplyWaiters replyWaiters;
  private final ReplyNotifier replyNotifier;
  private final SocketSessions socketSessions;
  private final NodeMessages messages;
  private final ContinuousBackup backup;
  private final Rota rota;
  private final Map<Integer, ShardEngine> served = new LinkedHashMap<>();
  private final SortedMap<Integer, SealedShard> sealed = new TreeMap<>();
  private Set<Integer> shortOfDisk = Set.of();
  private Set<Integer> outOfDisk = Set.of();
  private final Migrations migrations = new Migrations(shard -> shortOfDisk.contains(shard));
  private @Nullable RestoreRegistry restores;

  /**
   * Makes the runtime of the node {@code self}, which serves nothing until it is given ownerships.
   */
  public Shards(
      Peer self,
      ShardMap map,
      Detours network,
      StoreReader store,
      AppDefinition application,
      Subscribers subscribers,
      RuntimePorts ports,
      Limits limits) {
    this.map = map;
    this.store = store;
    this.application = application;
    this.subscribers = subscribers;
    this.ports = ports;
    activations = new Activations(limits);
    backup = new ContinuousBackup(self, map, network.direct(), ports);
    rota = new Rota(ports.clock());
    refusalRoom = new RefusalRoom(limits.keyLifeNanos(), ports.clock().nanos());
    messages = new NodeMessages(limits, ports.clock().nanos());
    forwarder = new Forwarder(self, map, network, this, ports, limits);
    socketSessions = new SocketSessions(self.node(), map, forwarder, network, ports, limits);
    replyWaiters = new ReplyWaiters(self.node(), map, forwarder, ports.clock(), limits);
    replyNotifier = new ReplyNotifier(self.node(), network, ports.clock(), replyWaiters::onFrame);
    dispatchers = new Dispatchers(application, forwarder, ports, limits);
  }

  @Override
  public OwnershipListener open(Ownership ownership) {
    var tenancy = new ShardLifecycle(ownership, new ShardStore(store, ownership.shard()), this);
    tenancy.start();
    return tenancy;
  }

  @Override
  public long servedEpoch(int shard) {
    ShardEngine engine = serving(shard);
    if (engine == null) {
      return 0;
    }
    // What waits at a gate never times out, and would fill the room that all shards share. So
    // invocations are left with their forwarders, which have a deadline.
    Ownership ownership = engine.objects().ownership();
    return ownership.isAtStandstill() || ownership.isPaused() ? 0 : ownership.epoch();
  }

  @Override
  public void receive(int shard, Invocation invocation, Sender done) {
    Objects.requireNonNull(serving(shard)).receive(invocation, done);
  }

  @Override
  public @Nullable Credits creditsOf(ObjectAddress object) {
    return activations.room().creditsOf(object);
  }

  /** Returns a shard's engine, if this node is serving it. */
  public @Nullable ShardEngine serving(int shard) {
    return served.get(shard);
  }

  /**
   * Returns whether a request, a call, a due timer or a running turn is waiting for time to pass.
   */
  public boolean isWaiting() {
    return forwarder.isWaiting()
        || replyWaiters.isWaiting()
        || socketSessions.isInUse()
        || dispatchers.areBusy()
        || activations.supervision().hasWork()
        || rota.awake()
            .anyMatch(engine -> engine.queues().isWaking() || engine.messages().isGathering());
  }

  /** Returns whether the answer to a call would be lost if the node stopped now. */
  public boolean awaitsAnswers() {
    return dispatchers.awaitAnswers();
  }

  /**
   * Has these shards, and no others, refuse clients' new writes for want of disk, now or once they
   * are served.
   */
  public void refuseWritesIn(Set<Integer> shards) {
    if (!shards.equals(shortOfDisk)) {
      shortOfDisk = shards;
      served.forEach((shard, engine) -> engine.setShortOfDisk(shards.contains(shard)));
    }
    migrations.advance();
  }

  /**
   * The same for the shards in which messages wait too, as do timers and answers that free no room.
   */
  public void holdAllWritesIn(Set<Integer> shards) {
    if (!shards.equals(outOfDisk)) {
      outOfDisk = shards;
      served.forEach((shard, it) -> it.objects().room().setOutOfDisk(shards.contains(shard)));
      if (shards.isEmpty()) {
        activations.room().onDisksRecovered();
      }
    }
  }

  /** Returns the shards that refuse new writes for want of disk. */
  public Set<Integer> shortOfDisk() {
    return shortOfDisk;
  }

  /** Does whatever has come due. */
  public void tick() {
    long now = ports.clock().nanos();
    forwarder.tick(now);
    activations.room().tick(now);
    refusalRoom.tick(now);
    replyWaiters.tick(now);
    replyNotifier.tick(now);
    socketSessions.tick(now);
    dispatchers.tick();
    migrations.advance();
    rota.tick(now);
    activations.supervision().inspect(now, ports.workersSpin().getAsBoolean());
    activations.evict(now);
    activations.evictIfShort(ports.heapShortages().getAsInt());
    activations.loadWaiting(now);
  }

  /** Sends what the last burst of events has made ready. */
  public void flush() {
    rota.flush();
    dispatchers.flush();
    socketSessions.flush();
    forwarder.flush();
  }

  /** Lists the events that are parked in this node's shards, as far as its store has them. */
  public void parked(Consumer<List<ParkedEvent>> done) {
    readAll((_, shard) -> ParkedEvents.list(shard), done);
  }

  /** Lists this node's objects that are quarantined, suspended, stuck or backlogged. */
  public List<StoppedObject> stopped() {
    long now = ports.clock().nanos();
    return Stream.of(
            rota.awake().flatMap(it -> it.objects().quarantine().stopped(now)),
            rota.awake().flatMap(it -> it.messages().backlogged(now)),
            rota.awake().flatMap(it -> it.objects().waitingObjects().list(now)),
            activations.supervision().stuckFor(activations.limits().burstNanos()),
            ports.timeLimit().overdue().stream())
        .flatMap(Function.identity())
        .toList();
  }

  /** Returns how many calls of this node's shards are in doubt, in memory or not. */
  public long callsInDoubt() {
    return rota.awake().mapToLong(engine -> engine.calls().inDoubt()).sum();
  }

  /** Lists the worst calls that are failing or in doubt, from the store. */
  public void troubledCalls(Consumer<List<TroubledCall>> done) {
    readAll(
        (engine, shard) -> engine.calls().troubled(shard),
        found -> {
          if (found.size() > TROUBLED_CALLS_MAX) {
            found.sort(TroubledCall.worstFirst(TroubledCall::doubt, TroubledCall::ageMillis));
            found.subList(TROUBLED_CALLS_MAX, found.size()).clear();
          }
        },
        done);
  }

  private <T> void readAll(
      BiFunction<ShardEngine, ShardStore, List<T>> reader, Consumer<List<T>> done) {
    readAll(reader, _ -> {}, done);
  }

  /** {@code trim} is given all that has been found so far, after each shard. */
  private <T> void readAll(
      BiFunction<ShardEngine, ShardStore, List<T>> reader,
      Consumer<List<T>> trim,
      Consumer<List<T>> done) {
    var engines = new LinkedHashMap<>(served);
    ports
        .workers()
        .execute(() -> {
          var found = new ArrayList<T>();
          engines.forEach((shard, engine) -> {
            found.addAll(reader.apply(engine, new ShardStore(store, shard)));
            trim.accept(found);
          });
          ports.loop().execute(() -> done.accept(found));
        });
  }

  /** Returns the engine of an object's shard, if this node is serving it. */
  public Optional<ShardEngine> engineOf(ObjectAddress object) {
    return Optional.ofNullable(serving(object.shard(map)));
  }

  /** Returns the node's part in the continuous backup. */
  public ContinuousBackup backup() {
    return backup;
  }

  /** Begins a backup of the shards that are being served now. */
  public Cut cut() {
    return new Cut(served.values());
  }

  /** Serves only shards that have been restored from a backup. Call it before the node starts. */
  public void requireRestore(RestoreRegistry registry) {
    restores = registry;
  }

  /** Returns the shards that this node owns, and that wait for that backup's data. */
  public SortedMap<Integer, SealedShard> sealed() {
    return Collections.unmodifiableSortedMap(sealed);
  }

  /** Returns how far this node has got with opening a shard. */
  public Stage stageOf(int shard) {
    if (served.containsKey(shard)) {
      return shortOfDisk.contains(shard) ? Stage.READ_ONLY : Stage.OPEN;
    } else if (migrations.has(shard)) {
      return shortOfDisk.contains(shard) ? Stage.AWAITING_DISK : Stage.CONVERTING;
    }
    return sealed.containsKey(shard) ? Stage.SEALED : Stage.CLOSED;
  }

  /** Returns the conversions of shards that have rows of an earlier format. */
  public Migrations migrations() {
    return migrations;
  }

  /** Returns the shards that this node is serving. */
  public List<Integer> served() {
    return List.copyOf(served.keySet());
  }

  /** Returns those of them that were restored, and have since lost all of the backup's data. */
  public List<Integer> emptied() {
    return served.entrySet().stream()
        .filter(shard -> shard.getValue().origin().emptiedIn() > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns those that were emptied by their latest accepted loss, and not by an earlier one. */
  public List<Integer> emptiedByLastLoss() {
    return served.entrySet().stream()
        .filter(shard ->
            shard.getValue().origin().emptiedIn() >= Math.max(1, lossEpochOf(shard.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns how many shards are being ticked. The others cost nothing. */
  public long awakeCount() {
    return rota.awake().count();
  }

  /** Returns how much is held now. */
  public RuntimeStats stats() {
    return new RuntimeStats(
        served.size(),
        activations.count(),
        activations.cachedBytes(),
        activations.room().waitingBytes(),
        forwarder.pendingCount(),
        rota.awake().mapToLong(engine -> engine.calls().size()).sum(),
        dispatchers.inFlight());
  }

  /** Returns whether one of this node's objects is overloaded, or was a moment ago. */
  public boolean hasCrowd() {
    return activations.room().hasOverloadedObject(ports.clock().nanos());
  }

  /** Returns the way to any object, on this node or another. */
  public Forwarder forwarder() {
    return forwarder;
  }

  /** Returns where this node's clients wait for replies that have been put off. */
  public ReplyWaiters replyWaiters() {
    return replyWaiters;
  }

  /** Returns this node's end of its clients' sockets. */
  public SocketSessions socketSessions() {
    return socketSessions;
  }

  /** Returns the objects that are in memory. */
  public Activations activations() {
    return activations;
  }

  /** Returns the room for the answers of requests that change nothing. */
  public RefusalRoom refusalRoom() {
    return refusalRoom;
  }

  Rota rota() {
    return rota;
  }

  KeyAges keyAges() {
    return keyAges;
  }

  /** Returns null unless the cluster was made for a backup. */
  @Nullable RestoreRegistry restores() {
    return restores;
  }

  void onUnsealed(int shard) {
    sealed.remove(shard);
  }

  void onSealed(int shard, SealedShard seal) {
    sealed.put(shard, seal);
  }

  void onServing(int shard, ShardEngine engine) {
    served.put(shard, engine);
    engine.setShortOfDisk(shortOfDisk.contains(shard));
    engine.objects().room().setOutOfDisk(outOfDisk.contains(shard));
    engine.tick(ports.clock().nanos());
    forwarder.onServing(shard);
  }

  void onFenced(int shard) {
    migrations.remove(shard);
    sealed.remove(shard);
    served.remove(shard);
  }

  /** An ownership begins only on a record that this node has, and a later loss would fence it. */
  long timelineEpochOf(int shard) {
    return Math.max(lossEpochOf(shard), timelineGeneration().floor());
  }

  private long lossEpochOf(int shard) {
    return Objects.requireNonNull(map.record(shard)).lossEpoch();
  }

  Generation timelineGeneration() {
    return map.generation().forTimelines();
  }

  AppDefinition application() {
    return application;
  }

  ReplyNotifier replyNotifier() {
    return replyNotifier;
  }

  Subscribers subscribers() {
    return subscribers;
  }

  RuntimePorts ports() {
    return ports;
  }

  NodeMessages messages() {
    return messages;
  }

  Dispatchers dispatchers() {
    return dispatchers;
  }
}
