package dev.holdfast.replication.copy;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.recovery.LogRecord;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Rule R1: keeps the roster, and the newest record of each of the node's shards, in the write-ahead
 * log, from which a lost coordinator is rebuilt. A record is on disk before any entry or promise
 * that follows it, because they share the log.
 *
 * <p>The record that takes a shard away from this node is kept too, for it says where the shard
 * went. So there is at most one for each shard of the cluster.
 */
public final class RecordKeeper {
  private final GroupCommit groupCommit;
  private final SortedMap<Integer, ShardMetadata> records = new TreeMap<>();
  private List<Member> members = List.of();

  RecordKeeper(GroupCommit groupCommit) {
    this.groupCommit = groupCommit;
  }

  /** Takes what a starting node knows, which its first checkpoint will save. */
  public void startWith(List<ShardMetadata> known, Roster roster) {
    known.forEach(record -> records.put(record.shard(), record));
    members = List.copyOf(roster.members().values());
  }

  /** R6: a rebuild's guess must not replace what the next rebuild needs to guess better. */
  public void keep(ShardMetadata record) {
    if (!record.provisional()) {
      keepOwned(record);
    }
  }

  /** Keeps a record under which an owner has passed T3, even if it is still provisional. */
  public void keepOwned(ShardMetadata record) {
    if (!record.equals(records.put(record.shard(), record))) {
      save(new LogRecord.RecordSeen(record));
    }
  }

  public void keep(Roster roster) {
    List<Member> newest = List.copyOf(roster.members().values());
    if (!newest.equals(members)) {
      members = newest;
      save(new LogRecord.RosterSeen(members));
    }
  }

  /** Writes everything again, for a checkpoint. */
  void copyForward() {
    groupCommit.append(new LogRecord.RosterSeen(members));
    records.values().forEach(record -> groupCommit.append(new LogRecord.RecordSeen(record)));
  }

  /** An idle node would otherwise not sync for as long as it stays idle. */
  private void save(LogRecord record) {
    groupCommit.append(record);
    groupCommit.afterSync(() -> {});
  }
}
