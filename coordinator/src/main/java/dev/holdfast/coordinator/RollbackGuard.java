package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.recovery.Rollback;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;

/**
 * Rule D7: notices a coordinator whose data has gone back in time, and leaves a notice in it for
 * the other nodes. Those that were away agree with the old data, and without the notice would go on
 * to build a second history on it. Every method is safe to repeat.
 */
final class RollbackGuard {
  private final ZooKeeperLayout layout;
  private final RewindGuard rewinds;

  /** The newest record of each shard that this node has or had a part in. */
  private final Map<Integer, ShardMetadata> seen = new ConcurrentHashMap<>();

  /** How many notes of this node's progress the coordinator must have. */
  private final AtomicLong receipt = new AtomicLong();

  private volatile @Nullable NodeId witness;
  private volatile Collection<Member> members = List.of();

  RollbackGuard(ZooKeeperLayout layout, RewindGuard rewinds) {
    this.rewinds = rewinds;
    this.layout = layout;
  }

  /** Takes the count of its notes that the coordinator last confirmed to this node. */
  void expectNotes(long count) {
    receipt.set(count);
  }

  /**
   * Call it after reading records, and before using them. A second history may have overtaken the
   * true one while this node was cut off, and its records would have the node delete its copies.
   * The watch in {@link #await} finds that too, but not always first. Nor may a process that was
   * rewound be shown a record (D11).
   */
  void vouchForReads(Znodes znodes) throws KeeperException, InterruptedException {
    NodeId self = witness;
    if (self != null) {
      vouchedNotes(znodes, self);
    }
  }

  /**
   * Returns the count of a node's notes, and throws if the coordinator or this process went back.
   */
  long vouchedNotes(Znodes znodes, NodeId self) throws KeeperException, InterruptedException {
    long owed = receipt.get();
    long notes = ProgressNotes.count(znodes, layout, self);
    if (notes > owed) {
      rewinds.check(znodes);
    }
    // The member that answered may only be lagging, so it takes a fresh look to be sure.
    if (notes < owed && check(znodes, self).isPresent()) {
      throw new KeeperException.DataInconsistencyException();
    }
    return notes;
  }

  /** Takes a record of this generation, which the coordinator must never fall behind. */
  void remember(ShardMetadata record) {
    seen.merge(record.shard(), record, (known, next) -> next.mayFollow(known) ? next : known);
  }

  /** Takes the nodes as this one last heard of them. */
  void rememberOrders(Collection<Member> roster) {
    members = roster;
  }

  /** The same for a hint, which may be of any shard in the cluster. */
  void rememberIfOf(NodeId node, ShardMetadata record) {
    if (seen.containsKey(record.shard()) || record.members().contains(node)) {
      remember(record);
    }
  }

  /** Returns a rollback that some node has reported, or that this one now finds and reports. */
  Optional<Rollback> check(Znodes znodes, NodeId self)
      throws KeeperException, InterruptedException {
    return check(znodes, self, Set.of());
  }

  /** The same for a starting node, whose records of the shards in {@code behind} prove nothing. */
  Optional<Rollback> check(Znodes znodes, NodeId self, Set<Integer> behind)
      throws KeeperException, InterruptedException {
    witness = self;
    // Copied before the barrier, so that a sound coordinator's answers are at least as new.
    List<ShardMetadata> known = List.copyOf(seen.values());
    long owed = receipt.get();
    znodes.barrier(layout);
    rewinds.check(znodes);
    Optional<Rollback> found = compare(znodes, self, known, behind, owed);
    if (found.isPresent()) {
      report(znodes, found.get());
      return found;
    }
    return znodes.find(layout.rollback(), in -> new Rollback(in.text()));
  }

  /**
   * Returns once there is a rollback. The coordinator's data can go back only while the connection
   * is broken, which makes this throw, so the caller's retry compares the records each time.
   */
  Rollback await(Znodes znodes, NodeId self, PathWatch watch)
      throws KeeperException, InterruptedException {
    while (true) {
      znodes.exists(layout.rollback(), watch);
      Optional<Rollback> found = check(znodes, self);
      if (found.isPresent()) {
        return found.get();
      }
      watch.await();
    }
  }

  /** Leaves the notice, unless there is one. Only emptying the coordinator removes it. */
  void report(Znodes znodes, Rollback rollback) throws KeeperException, InterruptedException {
    znodes.commit(List.of(Znodes.create(layout.rollback(), out -> out.text(rollback.evidence()))));
  }

  private Optional<Rollback> compare(
      Znodes znodes, NodeId self, List<ShardMetadata> known, Set<Integer> behind, long owed)
      throws KeeperException, InterruptedException {
    var fresh = new HashMap<Integer, ShardMetadata>();
    try {
      new ShardRecords(layout)
          .readAll(znodes, known.stream().map(ShardMetadata::shard).toList())
          .forEach(record -> fresh.put(record.shard(), record));
    } catch (KeeperException.NoNodeException _) {
      return Optional.of(new Rollback("it lacks a shard that node %s has seen".formatted(self)));
    }
    IntFunction<ShardMetadata> held = shard -> Objects.requireNonNull(fresh.get(shard));
    long notes = owed == 0 ? 0 : ProgressNotes.count(znodes, layout, self);
    Optional<Rollback> found =
        Rollback.find(self, known, held)
            .or(() -> Rollback.findOvertaken(self, known, held, notes < owed))
            .or(() -> Rollback.findOvertakenCopy(self, behind, notes < owed));
    if (found.isEmpty() && notes < owed) {
      List<Member> registered =
          new Registry(layout).readAll(znodes).stream().map(Registrant::member).toList();
      found = Rollback.findLostOrder(self, members, Roster.of(registered));
    }
    if (found.isEmpty() && notes < owed) {
      receipt.compareAndSet(owed, notes); // Nothing else was lost, so the records may change again.
    }
    return found;
  }
}
