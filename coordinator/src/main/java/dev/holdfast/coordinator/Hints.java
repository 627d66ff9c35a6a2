package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;

/**
 * Brings a running node news of records and of other nodes, by two ways: the publisher's bulletins
 * for the whole cluster, and watches of its own for the shards that it has a part in.
 */
final class Hints {
  private final ZooKeeperLayout layout;
  private final RollbackGuard guard;
  private final NodeDirectory directory;
  private final Executor loop;
  private final Consumer<ShardMetadata> onRecord;
  private final Consumer<Roster> onRoster;

  // Only the thread that follows the bulletins uses these.
  private final Map<Integer, ShardMetadata> unvouched = new LinkedHashMap<>();
  private final Subscriber subscriber;
  private @Nullable Roster roster;

  Hints(
      ZooKeeperLayout layout,
      RollbackGuard guard,
      Subscriber subscriber,
      NodeDirectory directory,
      Executor loop,
      Consumer<ShardMetadata> onRecord,
      Consumer<Roster> onRoster) {
    this.layout = layout;
    this.guard = guard;
    this.subscriber = subscriber;
    this.directory = directory;
    this.loop = loop;
    this.onRecord = onRecord;
    this.onRoster = onRoster;
  }

  void followBulletins(Znodes znodes, PathWatch watch)
      throws KeeperException, InterruptedException {
    while (true) {
      subscriber.catchUp(znodes, watch, this::take);
      if (!unvouched.isEmpty()) {
        guard.vouchForReads(znodes);
        offer(List.copyOf(unvouched.values()));
        unvouched.clear();
      }
      Roster latest = directory.roster();
      if (!latest.equals(roster)) {
        roster = latest;
        loop.execute(() -> onRoster.accept(latest));
      }
      watch.await();
    }
  }

  void followShardsOf(NodeId node, Znodes znodes, PathWatch watch)
      throws KeeperException, InterruptedException {
    var shardRecords = new ShardRecords(layout);
    var watched = new HashSet<Integer>();
    Set<Integer> own = Set.of();
    for (Set<String> changed = Set.of(layout.index(node)); ; changed = watch.await()) {
      // A shard that the node has just left is read one last time, so that it learns of that.
      var due = new HashSet<Integer>();
      for (String path : changed) {
        if (ZooKeeperLayout.isChild(path, layout.shards())) {
          due.add(Integer.valueOf(ZooKeeperLayout.lastPart(path)));
        }
      }
      watched.removeAll(due);
      if (changed.contains(layout.index(node))) {
        own = shardRecords.shardsOf(znodes, node, watch);
      }
      own.stream().filter(watched::add).forEach(due::add);
      var records = new ArrayList<ShardMetadata>();
      for (int shard : due) {
        PathWatch next = own.contains(shard) ? watch : null;
        records.add(znodes.read(layout.shard(shard), ShardMetadata::read, next));
      }
      guard.vouchForReads(znodes);
      offer(records);
    }
  }

  private void take(Bulletin bulletin) {
    bulletin.nodes().forEach(directory::learn);
    for (ShardMetadata record : bulletin.shards()) {
      unvouched.merge(record.shard(), record, (a, b) -> a.mayFollow(b) ? a : b);
    }
  }

  void offer(List<ShardMetadata> records) {
    if (!records.isEmpty()) {
      loop.execute(() -> records.forEach(onRecord));
    }
  }
}
