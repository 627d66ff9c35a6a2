package dev.holdfast.runtime.routing;

import dev.holdfast.runtime.admission.Credits;
import dev.holdfast.runtime.port.ObjectAddress;
import org.jspecify.annotations.Nullable;

/** Where a {@link Responder} takes invocations: the shards that this node serves. */
public interface Reception {
  /** Returns the epoch in which this node is serving a shard, or 0 if it is not. */
  long servedEpoch(int shard);

  /**
   * Runs an invocation whose shard is being served, and reports its outcome once, perhaps inline.
   */
  void receive(int shard, Invocation invocation, Sender done);

  /** Returns the credits of one of this node's objects, or null if it sets no limit. */
  @Nullable Credits creditsOf(ObjectAddress object);
}
