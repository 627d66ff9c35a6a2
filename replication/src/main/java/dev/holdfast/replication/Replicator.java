package dev.holdfast.replication;

import dev.holdfast.replication.cluster.Liveness;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import dev.holdfast.replication.port.Coordinator;
import dev.holdfast.replication.port.Ports;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.recovery.Recovery;
import dev.holdfast.replication.recovery.Remembered;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.replication.shard.Heartbeats;
import dev.holdfast.replication.shard.Host;
import dev.holdfast.replication.shard.Replica;
import dev.holdfast.replication.shard.Vigil;
import dev.holdfast.replication.upkeep.Balancer;
import dev.holdfast.replication.upkeep.Repair;
import dev.holdfast.replication.wire.MalformedException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One node's side of the protocol, for all its shards. It has no thread, socket, file or clock of
 * its own: the node's loop feeds it frames and ticks, and it acts through {@link Ports}.
 */
public final class Replicator {
  /** The first byte of the frames that belong here. */
  public static final byte PROTOCOL = MessageCodec.PROTOCOL;

  private final Peer self;
  private final long previousRun;
  private final boolean isNew;
  private final Host host;
  private final ShardMap map;
  private final Coordinator coordinator;
  private final Heartbeats heartbeats;
  private final Vigil vigil;
  private final Repair repair;
  private final Balancer balancer;
  private final NavigableMap<Integer, Replica> replicas = new TreeMap<>();
  private final Set<Integer> beingRead = new HashSet<>();
  private final Set<Integer> beingDropped = new HashSet<>();

  /** Shards that this node may have been given, or left out of, before it was ready. */
  private final Set<Integer> putOff = new TreeSet<>();

  private boolean ready;

  public Replicator(
      Registration registration,
      FoundDisk disk,
      Ports ports,
      Settings settings,
      OwnershipListener.Factory listeners,
      Supplier<Map<Integer, Long>> enteredWrites,
      LongSupplier nanoClock) {
    self = registration.self();
    previousRun = registration.previousRun();
    isNew = registration.isNew();
    host = new Host(registration, ports, settings, listeners, nanoClock);
    map = host.map();
    coordinator = ports.coordinator();
    heartbeats = new Heartbeats(host);
    vigil = new Vigil(host, replicas);
    repair = new Repair(host, replicas.values());
    balancer = new Balancer(host, replicas, enteredWrites);
    var recovery = new Recovery(registration, disk, ports.mark().read());
    host.keeper().startWith(Remembered.on(disk).records(), registration.roster());
    for (ShardMetadata record : registration.records()) {
      map.learnFromCoordinator(record);
      replicas.put(record.shard(), new Replica(host, record, recovery.recover(record)));
    }
    map.onChange(this::onRecord);
  }

  /**
   * Saves the verdict on the disk (D3). Until that is done, the node answers no peer. Nor does it
   * delete a copy, since a restart would still read the last run's log, which vouches for it. Nor
   * does it start one, whose receipt would say that the disk has saved this run (D9).
   */
  public void start(Runnable started) {
    for (Replica replica : replicas.values()) {
      if (isMember(replica.record()) || replica.record().provisional()) {
        replica.reportStart();
      } else {
        putOff.add(replica.record().shard());
      }
    }
    host.takeFirstCheckpoint(() -> {
      if (isNew) {
        coordinator.confirmStart(() -> becomeReady(started));
      } else {
        becomeReady(started);
      }
    });
    host.flush();
  }

  private void becomeReady(Runnable started) {
    ready = true;
    putOff.forEach(shard -> onRecord(Objects.requireNonNull(map.record(shard))));
    putOff.clear();
    heartbeats.send();
    started.run();
  }

  /** Has this run tell its peers that the last one ran out of heap. Call it before the start. */
  public void reportOutOfMemory() {
    host.liveness().onOwnOutOfMemory(previousRun);
  }

  /** Returns whether the last run of this node ended because its heap ran out. */
  public boolean lastRunRanOutOfMemory() {
    return host.liveness().ownOutOfMemoryRun() != 0;
  }

  public Peer self() {
    return self;
  }

  public ShardMap map() {
    return map;
  }

  /** Adds an observer, which is called on the loop. */
  public void observe(Consumer<ReplicaEvent> observer) {
    host.observe(observer);
  }

  /** Throws {@link MalformedException}, and changes nothing, if the frame makes no sense. */
  public void onFrame(Peer from, byte[] frame) {
    Message message = host.hearings().decode(from, frame);
    host.glanceAtClock();
    if (!ready || !admit(from)) {
      return;
    }
    switch (message) {
      case Message.Heartbeat heartbeat -> onHeartbeat(from, frame, heartbeat);
      case Message.OnProbation word -> {
        host.liveness().onSignOfLife(from.node());
        host.probation().onWord(from.node(), word.nanosLeft());
      }
      case Message.Load load -> balancer.onLoad(from.node(), load);
      case Message.Demand demand -> balancer.onDemand(from.node(), demand);
      case Message.AboutShard about -> onMessage(from, about);
    }
  }

  /** The live link to a node has closed, or could not be opened. */
  public void onLinkClosed(NodeId node) {
    if (ready) {
      boolean wasLinked = host.liveness().isLinked(node);
      host.liveness().onLinkClosed(node);
      // The busiest shards are taken over first. No follower rests on a node that was not linked.
      (wasLinked ? replicas.values() : host.awakeReplicas())
          .stream()
              .sorted(Comparator.comparingLong(Replica::messagedAt).reversed())
              .forEachOrdered(replica -> replica.onLinkClosed(node));
    }
  }

  public void onRoster(Roster roster) {
    host.onRoster(roster);
  }

  /** For how long no tick is needed, unless something happens: zero while any replica is awake. */
  public long restNanos() {
    boolean isAtRest = ready && host.isAtRest() && !vigil.isSweeping();
    return isAtRest ? Math.max(0, heartbeats.nanosUntilDue()) : 0;
  }

  /** To be called about every {@link Settings#TICK_NANOS}, except for {@link #restNanos}. */
  public void tick() {
    if (ready) {
      host.tick();
      if (heartbeats.nanosUntilDue() <= 0) {
        vigil.look();
      }
      vigil.sweep();
      heartbeats.tick();
      host.tickAwakeReplicas();
      repair.tick();
      balancer.tick();
    }
  }

  /** To be called after each burst of events: all that it brought goes out as one batch. */
  public void flush() {
    host.flush();
  }

  public List<ShardStatus> status() {
    return replicas.values().stream().map(Replica::status).toList();
  }

  /** The same, each as of when it is asked for. Other events may come between. */
  public Iterator<ShardStatus> statusInTurn() {
    return List.copyOf(replicas.keySet()).stream()
        .map(replicas::get)
        .filter(Objects::nonNull)
        .map(Replica::status)
        .iterator();
  }

  /** The records of the shards of which this node has a replica. */
  public Stream<ShardMetadata> records() {
    return replicas.values().stream().map(Replica::record);
  }

  /** How many replicas are being ticked. The others cost nothing. */
  public int awakeCount() {
    return host.awakeReplicas().size();
  }

  public int replicaCount() {
    return replicas.size();
  }

  /** The newest that this node has heard. */
  public Roster roster() {
    return host.roster();
  }

  /** Whether an operator has declared a node lost (D4). */
  public boolean isBarred(NodeId node) {
    return host.roster().isBarred(node);
  }

  /** How many entries this run has put in its write-ahead log, as owner or follower. */
  public long entriesWritten() {
    return host.entriesWritten();
  }

  /** Whether a node that shares a shard with this one is being heard from. */
  public boolean isUp(NodeId node) {
    return host.liveness().isUp(node);
  }

  /** For how much longer this node is given no more work, because it has stalled. */
  public long probationNanosLeft() {
    return host.probation().nanosLeft(self.node());
  }

  /** Begins to move a shard that this node serves to other voters. False if it cannot, now. */
  public boolean move(int shard, List<ReplicaId> voters) {
    Replica replica = replicas.get(shard);
    return replica != null && replica.move(voters);
  }

  /** Begins to give a shard that this node serves to another voter. False if it cannot, now. */
  public boolean handOver(int shard, NodeId successor) {
    Replica replica = replicas.get(shard);
    return replica != null && replica.handOver(successor);
  }

  /** A request is waiting for a shard that this node does not serve. */
  public void onWanted(int shard) {
    Replica replica = replicas.get(shard);
    if (replica != null) {
      replica.hurry();
    }
  }

  /**
   * Has the balancer take any shard to be at least this busy, for a time or until this run ends.
   */
  public void expect(int shard, long writesPerSecond, long forNanos) {
    balancer.expect(shard, writesPerSecond, forNanos);
  }

  /** While this node warms up, it is given no shard that another could take. */
  public void setWarmingUp(boolean warmingUp) {
    host.setWarmingUp(warmingUp);
  }

  /** While this node gets little of its CPU, it is given no shard, and gives away swamped ones. */
  public void setStarved(boolean starved) {
    host.probation().setStarved(starved);
  }

  /**
   * This node can now have so much of its cores, from 0 to 1. Busy shards go where that is most.
   */
  public void setCpuShare(double share) {
    host.supply().set(share);
  }

  /** These nodes, and no others, are short of disk. None of them is given a new copy. */
  public void giveNoCopiesTo(Set<NodeId> nodes) {
    host.setShortOfDisk(nodes);
  }

  /**
   * These nodes, and no others, are out of disk. A move to one of them is called off, and a shard
   * that has a majority without them writes nothing more there (F2).
   */
  public void callOffCopiesTo(Set<NodeId> nodes) {
    host.setOutOfDisk(nodes);
  }

  /** The nodes on which a copy has not fitted. Ask them for {@link #onSpareBytes} each second. */
  public Set<NodeId> nodesThatLackedRoom() {
    return host.misfits().review();
  }

  /** A node's disk can take so much before it is short. */
  public void onSpareBytes(NodeId node, long bytes) {
    host.misfits().onSpareBytes(node, bytes);
  }

  /**
   * While this node's disk hangs, the node counts as stalled, even if its log has nothing to sync.
   */
  public void setDiskHung(boolean isHung) {
    host.setDiskHung(isHung);
  }

  /** Has each ownership keep its log until {@link OwnedLog#keepAfter} says otherwise. */
  public void keepLogsForBackup() {
    host.setBackedUp();
  }

  /** Gives away every shard that another voter is fit to take, now and from now on. */
  public void handOverAll() {
    host.leave();
  }

  /** Whether each shard's newest record names some other owner. */
  public boolean ownsNothing() {
    return replicas.values().stream().noneMatch(r -> self.equals(r.record().owner()));
  }

  private boolean admit(Peer from) {
    Liveness.Run run = host.liveness().meet(from);
    if (run == Liveness.Run.NEW) {
      host.probation().onNewRun(from.node());
      replicas.values().forEach(replica -> replica.onNewRun(from));
    }
    return run != Liveness.Run.SUPERSEDED;
  }

  private void onHeartbeat(Peer from, byte[] frame, Message.Heartbeat heartbeat) {
    host.liveness().onHeartbeat(from, heartbeat.outOfMemoryRun());
    host.hearings().onHeartbeat(from, frame, heartbeat, replicas::get);
  }

  private void onMessage(Peer from, Message.AboutShard message) {
    if (message.shard() >= map.shardCount()) {
      throw new MalformedException("no such shard: " + message.shard());
    }
    if (message instanceof Message.WithRecord carrier) {
      map.learn(carrier.record());
      if (message instanceof Message.MetadataUpdate) {
        return;
      }
    }
    Replica replica = replicas.get(message.shard());
    ShardMetadata record = map.record(message.shard());
    if (replica != null) {
      replica.onMessage(from, message);
      if (replica.isDisowned()) {
        retire(replica);
        drop(replica);
      }
    } else if (record != null) {
      host.send(from.node(), new Message.MetadataUpdate(record));
    }
  }

  private void onRecord(ShardMetadata record) {
    Replica replica = replicas.get(record.shard());
    if (replica != null && (isMember(record) || record.provisional())) {
      // R6: a copy that a rebuild left out may be the only one. It has no vote, and just waits.
      replica.onRecord(record);
    } else if (!ready) {
      putOff.add(record.shard());
    } else if (replica != null) {
      leave(replica, record);
    } else if (isMember(record)) {
      takeUp(record.shard());
    }
  }

  /**
   * Starts an empty copy, but only on the word of a fresh record. A deposed owner may be showing an
   * old one, from before this node was removed and, in an earlier run, promised a higher epoch. The
   * receipt gives away any coordinator that goes back to before this copy (D7).
   */
  private void takeUp(int shard) {
    if (beingDropped.contains(shard) || !beingRead.add(shard)) {
      return;
    }
    coordinator.readFresh(
        shard,
        fresh -> {
          map.learnFromCoordinator(fresh);
          coordinator.fetchReceipt(host.progress(), () -> startEmptyCopy(shard));
        });
  }

  private void startEmptyCopy(int shard) {
    beingRead.remove(shard);
    ShardMetadata record = Objects.requireNonNull(map.record(shard));
    if (isMember(record)) {
      var empty = new Recovery.Recovered(new ShardLog(LogPoint.ORIGIN), Trust.LOST);
      replicas.put(shard, new Replica(host, record, empty));
    }
  }

  /**
   * D7: a peer's word is enough to stop taking part. The copy, and the record that this node
   * remembers, are the evidence against a second history, and go only on the coordinator's word.
   */
  private void leave(Replica replica, ShardMetadata without) {
    retire(replica);
    Runnable dropIfVouchedFor =
        () -> {
          if (map.isVouchedFor(without)) {
            host.keeper().keep(without);
            drop(replica);
          }
        };
    if (map.isVouchedFor(without)) {
      dropIfVouchedFor.run();
    } else {
      coordinator.readFresh(
          without.shard(),
          fresh -> {
            map.learnFromCoordinator(fresh);
            dropIfVouchedFor.run();
          });
    }
  }

  private void retire(Replica replica) {
    replicas.remove(replica.record().shard());
    beingDropped.add(replica.record().shard());
    replica.retire();
  }

  /**
   * C3: the next copy waits until this one is gone from the disk. Otherwise a kill could bring back
   * this one's store under the next one's log and trust, and after an accepted loss those differ.
   */
  private void drop(Replica replica) {
    int shard = replica.record().shard();
    replica.drop(() -> {
      beingDropped.remove(shard);
      onRecord(Objects.requireNonNull(map.record(shard)));
    });
  }

  private boolean isMember(ShardMetadata record) {
    return record.seats().anyMatch(seat -> seat.node().equals(self.node()));
  }
}
