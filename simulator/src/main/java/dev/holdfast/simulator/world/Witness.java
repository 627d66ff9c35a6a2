package dev.holdfast.simulator.world;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.simulator.disk.FakeStore;
import dev.holdfast.simulator.disk.ShardState;
import dev.holdfast.simulator.world.FakeNetwork.Frame;

/** Sees what no real observer could. It only looks. */
public interface Witness extends FakeStore.Inspector {
  /** Saying no spares each node a look at all its shards after every step. */
  default boolean followsCommits() {
    return true;
  }

  default void sent(Frame frame) {}

  /** A node's loop is about to handle the frame. */
  default void received(Frame frame) {}

  /** An owner has begun to serve, and holds its log to be committed up to {@code committed}. */
  default void opened(Peer owner, int shard, LogPoint committed) {}

  default void advanced(int shard, LogPoint committed) {}

  default void fenced(int shard, long epoch) {}

  @Override
  default void stored(NodeId node, int shard, ShardState state) {}
}
