package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.jspecify.annotations.Nullable;

/** The shards' records, and their index by node. Every method is safe to repeat. */
record ShardRecords(ZooKeeperLayout layout) {
  private static final int SHARDS_PER_BATCH = 200;

  /** The coordinator has gone back in time, so a write could hand out an epoch twice (D6). */
  static final class RolledBackException extends KeeperException {
    private final String message;

    RolledBackException(ShardMetadata found, long versionSeen) {
      super(Code.DATAINCONSISTENCY);
      message =
          "it has version %d of shard %d, but version %d has been seen; refusing to write"
              .formatted(found.version(), found.shard(), versionSeen);
    }

    @Override
    public String getMessage() {
      return message;
    }
  }

  /**
   * Writes {@code proposed} if the record is one version behind it, but see {@link Reseatings}.
   *
   * <p>An earlier attempt may have succeeded unseen, or may still be on its way. Either is
   * harmless: all attempts name the same version, so none can succeed once one has, or once the
   * record has moved on, and this returns only then.
   */
  ShardMetadata compareAndSet(Znodes znodes, ShardMetadata proposed)
      throws KeeperException, InterruptedException {
    long expected = proposed.version() - 1;
    ShardMetadata current = znodes.read(layout.shard(proposed.shard()), ShardMetadata::read);
    while (true) {
      if (current.version() == expected) {
        var reseatings = new Reseatings(layout, znodes);
        ShardMetadata next = reseatings.admit(current, proposed);
        if (reseatings.commit(replace(current, next))) {
          return next;
        }
      }
      current = readFresh(znodes, proposed.shard());
      if (current.version() > expected) {
        return current;
      }
      if (current.version() < expected) {
        throw new RolledBackException(current, expected);
      }
    }
  }

  /**
   * As {@link #compareAndSet}, for many shards in one transaction.
   *
   * @return each shard's record afterwards. One that is older than its proposal settles nothing.
   */
  Map<Integer, ShardMetadata> compareAndSetAll(Znodes znodes, List<ShardMetadata> proposals)
      throws KeeperException, InterruptedException {
    List<Integer> shards = proposals.stream().map(ShardMetadata::shard).distinct().toList();
    while (true) {
      var records = new HashMap<Integer, ShardMetadata>();
      readAll(znodes, shards).forEach(record -> records.put(record.shard(), record));
      var written = new HashSet<Integer>();
      var writes = new ArrayList<Op>();
      var reseatings = new Reseatings(layout, znodes);
      for (ShardMetadata proposed : proposals) {
        ShardMetadata current = Objects.requireNonNull(records.get(proposed.shard()));
        if (current.version() == proposed.version() - 1 && written.add(proposed.shard())) {
          ShardMetadata next = reseatings.admit(current, proposed);
          writes.addAll(replace(current, next));
          records.put(proposed.shard(), next);
        }
      }
      if (writes.isEmpty() || reseatings.commit(writes)) {
        return records;
      }
      znodes.barrier(layout);
    }
  }

  ShardMetadata readFresh(Znodes znodes, int shard) throws KeeperException, InterruptedException {
    znodes.barrier(layout);
    return znodes.read(layout.shard(shard), ShardMetadata::read);
  }

  List<ShardMetadata> readAll(Znodes znodes) throws KeeperException, InterruptedException {
    return readAll(znodes, IntStream.range(0, layout.settings().shards()).boxed().toList());
  }

  List<ShardMetadata> readAll(Znodes znodes, Collection<Integer> shards)
      throws KeeperException, InterruptedException {
    return znodes.readAll(shards.stream().map(layout::shard).toList(), ShardMetadata::read);
  }

  /** The shards that have {@code node} among their members. */
  SortedSet<Integer> shardsOf(Znodes znodes, NodeId node, @Nullable Watcher watcher)
      throws KeeperException, InterruptedException {
    var shards = new TreeSet<Integer>();
    znodes.children(layout.index(node), watcher).forEach(name -> shards.add(Integer.valueOf(name)));
    return shards;
  }

  /** Makes these records in order, except those that an earlier attempt has made. */
  void create(Znodes znodes, List<ShardMetadata> records)
      throws KeeperException, InterruptedException {
    for (List<ShardMetadata> batch :
        records.stream().gather(Gatherers.windowFixed(SHARDS_PER_BATCH)).toList()) {
      createBatch(znodes, batch);
    }
  }

  private void createBatch(Znodes znodes, List<ShardMetadata> records)
      throws KeeperException, InterruptedException {
    var writes = new ArrayList<Op>();
    for (ShardMetadata record : records) {
      writes.add(Znodes.create(layout.shard(record.shard()), record::write));
      for (NodeId member : record.members()) {
        writes.add(Znodes.createEmpty(layout.index(member, record.shard())));
      }
    }
    znodes.commit(writes);
  }

  private List<Op> replace(ShardMetadata current, ShardMetadata proposed) {
    int shard = proposed.shard();
    List<NodeId> before = current.members();
    List<NodeId> after = proposed.members();
    var writes = new ArrayList<Op>();
    writes.add(
        Znodes.replace(layout.shard(shard), Math.toIntExact(current.version()), proposed::write));
    after.stream()
        .filter(node -> !before.contains(node))
        .forEach(node -> writes.add(Znodes.createEmpty(layout.index(node, shard))));
    before.stream()
        .filter(node -> !after.contains(node))
        .forEach(node -> writes.add(Op.delete(layout.index(node, shard), Znodes.ANY_VERSION)));
    return writes;
  }
}
