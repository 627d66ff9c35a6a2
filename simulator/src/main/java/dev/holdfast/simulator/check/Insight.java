package dev.holdfast.simulator.check;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.simulator.world.Witness;

/** Checks what outsiders are told against what only the simulator can know. */
public interface Insight extends Witness {
  /** Knows nothing, which shows what the checks on outsiders' records can catch by themselves. */
  Insight NONE =
      new Insight() {
        @Override
        public boolean followsCommits() {
          return false;
        }
      };

  /** An output has revealed that one of an object's counters has reached {@code value}. */
  default void released(ObjectAddress object, String counter, long value) {}

  /** The same for the version of a feed. */
  default void releasedVersion(ObjectAddress object, String feed, long version) {}

  /** The object has answered a request that was sent at {@code sentAt}. */
  default void answered(ObjectAddress object, long sentAt) {}

  /** Whether, by some time, a show may have had an owner that did not make this version itself. */
  default boolean mayHaveInherited(ObjectAddress show, long version, long time) {
    return true;
  }

  /** Whether a node may have served the object between two times, or been the last to before. */
  default boolean mayHaveOwned(NodeId node, ObjectAddress object, long from, long to) {
    return true;
  }
}
