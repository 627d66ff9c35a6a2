package dev.holdfast.server.coordinator;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.replication.recovery.Rollback;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.apache.zookeeper.KeeperException;

/**
 * Rule D7: notices a coordinator whose data has gone back in time, and leaves a notice in it for
 * the other nodes. Those that were away agree with the old data, and without the notice would go on
 * to build a second history on it. Every method is safe to repeat.
 */
final class RollbackGuard {
  private final Layout layout;

  /** The newest record of each shard that this node has or had a part in. */
  private final Map<Integer, ShardRecord> seen = new ConcurrentHashMap<>();

  RollbackGuard(Layout layout) {
    this.layout = layout;
  }

  /** Takes a record of this generation, which the coordinator must never fall behind. */
  void remember(ShardRecord record) {
    seen.merge(record.shard(), record, (known, next) -> next.mayFollow(known) ? next : known);
  }

  /** The same for a hint, which may be of any shard in the cluster. */
  void rememberIfOf(NodeId node, ShardRecord record) {
    if (seen.containsKey(record.shard()) || record.members().contains(node)) {
      remember(record);
    }
  }

  /**
   * Returns a rollback that some node has reported, or that this one now finds and reports.
   *
   * @param receipt how many notes of this node's progress the coordinator must have, or 0
   */
  Optional<Rollback> check(Znodes znodes, NodeId self, long receipt)
      throws KeeperException, InterruptedException {
    // Copied before the barrier, so that a sound coordinator's answers are at least as new.
    List<ShardRecord> known = List.copyOf(seen.values());
    znodes.barrier(layout);
    Optional<Rollback> found = compare(znodes, self, known, receipt);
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
  Rollback await(Znodes znodes, NodeId self, Watch watch)
      throws KeeperException, InterruptedException {
    while (true) {
      znodes.exists(layout.rollback(), watch);
      Optional<Rollback> found = check(znodes, self, 0);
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
      Znodes znodes, NodeId self, List<ShardRecord> known, long receipt)
      throws KeeperException, InterruptedException {
    var fresh = new HashMap<Integer, ShardRecord>();
    try {
      new ShardRecords(layout)
          .readAll(znodes, known.stream().map(ShardRecord::shard).toList())
          .forEach(record -> fresh.put(record.shard(), record));
    } catch (KeeperException.NoNodeException _) {
      return Optional.of(new Rollback("it lacks a shard that node %s has seen".formatted(self)));
    }
    IntFunction<ShardRecord> held = shard -> Objects.requireNonNull(fresh.get(shard));
    boolean hasLostNotes = receipt > 0 && ProgressNotes.count(znodes, layout, self) < receipt;
    return Rollback.find(self, known, held)
        .or(() -> Rollback.findOvertaken(self, known, held, hasLostNotes));
  }
}
