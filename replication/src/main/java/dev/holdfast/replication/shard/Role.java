package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.message.Message;

/** What a replica does during one epoch, or part of one. Once ended, a role never acts again. */
sealed interface Role permits Follower, Candidate, Owner {
  /** A message from this epoch. Those that are meant for another role are ignored. */
  void onMessage(Peer from, Message.AboutShard message);

  void tick();

  /** Throws if the role's state is one that the protocol rules out. It runs after each tick. */
  void checkInvariants();

  /**
   * Whether a {@link #tick} would do nothing, until the replica has an event or its {@link Vigil}
   * sees a change. It is asked just after one.
   */
  default boolean isAtRest() {
    return false;
  }

  /** A rest has ended. Its time must not count as time spent waiting. */
  default void onWake() {}

  default void begin() {}

  /** The record has changed within the epoch. */
  default void onRecord() {}

  /** A heartbeat has said that its sender serves the shard in this epoch. */
  default void onOwnerHeard(Hearings.Hearing hearing) {}

  default void onLinkClosed(NodeId node) {}

  /** A run of that node has been heard from for the first time. */
  default void onNewRun(Peer peer) {}

  /** More of this node's copy is synced or applied. */
  default void onProgress() {}

  /** Sends what has gathered, if the role asked for that with {@link Replica#flushSoon}. */
  default void flush() {}

  /** Whether heartbeats should tell the others to leave the shard to this node. */
  default boolean isInCharge() {
    return false;
  }

  default void end() {}
}
