package dev.holdfast.runtime.serving.listing;

import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * A shard is asked for its part of a page through an object that has no state, so that the question
 * is forwarded, bounded and gated (G3) like any read. Finding one takes about as many tries as
 * there are shards, so those that are met on the way are kept. For the loop only.
 */
public final class Clerks {
  private final ShardMap map;
  private final Map<Integer, Long> firstIds = new HashMap<>();
  private long nextId;

  /** Knows none yet. */
  public Clerks(ShardMap map) {
    this.map = map;
  }

  int shardCount() {
    return map.shardCount();
  }

  ObjectAddress of(int shard) {
    Long id;
    while ((id = firstIds.get(shard)) == null) {
      firstIds.putIfAbsent(withId(nextId).shard(map), nextId);
      nextId++;
    }
    return withId(id);
  }

  private static ObjectAddress withId(long id) {
    return new ObjectAddress(".clerk", Long.toString(id));
  }
}
