package dev.holdfast.runtime.serving.socket;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.routing.Sender;
import org.jspecify.annotations.Nullable;

/** What waits at an object's gate for its sockets. All share one sink, so they keep their order. */
sealed interface Release {
  ObjectAddress object();

  /**
   * A turn's directives, and the number of the input that it handled if it came {@code from} one.
   */
  record Turned(ObjectAddress object, Delivery delivery, @Nullable OwnerSession from, long input)
      implements Release {}

  /** A new stream, which begins with {@code missed}. */
  record Attach(ObjectAddress object, OwnerSession session, NodeId node, Missed missed)
      implements Release {}

  /** The next instalment for a stream that is behind. */
  record CatchUp(ObjectAddress object, OwnerSession session, Missed missed) implements Release {}

  /** The end of an ended session's stream, or its closed sockets would still get broadcasts. */
  record Detach(ObjectAddress object, OwnerSession session) implements Release {}

  /** A receipt for a session whose stored row has {@code handled}. */
  record Answer(ObjectAddress object, OwnerSession session, long handled, Sender done)
      implements Release {}

  /** The answer for a session that has ended. */
  record Ended(ObjectAddress object, Sender done) implements Release {}

  default int weightBytes() {
    return switch (this) {
      case Turned turned -> turned.delivery.weightBytes();
      case Attach attach -> attach.missed.weightBytes();
      case CatchUp catchUp -> catchUp.missed.weightBytes();
      case Detach _, Answer _, Ended _ -> 64;
    };
  }
}
