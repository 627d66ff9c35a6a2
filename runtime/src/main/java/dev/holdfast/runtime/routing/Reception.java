package dev.holdfast.runtime.routing;

/** Where a {@link Responder} takes invocations: the shards that this node serves. */
public interface Reception {
  /** Returns the epoch in which this node is serving a shard, or 0 if it is not. */
  long servedEpoch(int shard);

  /**
   * Runs an invocation whose shard is being served, and reports its outcome once, perhaps inline.
   */
  void receive(int shard, Invocation invocation, Sender done);

  /**
   * Clients have lately waited for a shard far longer than a takeover takes. It may not be served.
   */
  void onOutage(int shard);
}
