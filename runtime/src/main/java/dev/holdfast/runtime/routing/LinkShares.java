package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shares out a reserve for answers on each link that is full. An object may take only as much as it
 * leaves, so a few large answers get their own object refused, and no other. For the loop only.
 */
final class LinkShares {
  private static final long RESERVE_BYTES = 2 << 20;

  /** An answer's frame, and its entry here. */
  private static final int OVERHEAD_BYTES = 128;

  private final Predicate<NodeId> hasRoom;
  private final Map<NodeId, Reserve> byLink = new HashMap<>();

  /** What has been sent since the link last had room. */
  private static final class Reserve {
    final Map<ObjectAddress, Long> takenBytes = new HashMap<>();
    long leftBytes = RESERVE_BYTES;

    long roomFor(ObjectAddress object) {
      return (leftBytes - takenBytes.getOrDefault(object, 0L)) / 2;
    }
  }

  LinkShares(Predicate<NodeId> hasRoom) {
    this.hasRoom = hasRoom;
  }

  /** Returns whether the answer to one more of an object's invocations may join a node's link. */
  boolean admits(NodeId node, ObjectAddress object) {
    Reserve reserve = reserveIfFull(node);
    return reserve == null || reserve.roomFor(object) > OVERHEAD_BYTES;
  }

  /** An answer has been given to the link. What is beyond its object's share costs no other's. */
  void onSent(NodeId node, ObjectAddress object, int bytes) {
    Reserve reserve = reserveIfFull(node);
    long taken = reserve == null ? 0 : Math.min(OVERHEAD_BYTES + bytes, reserve.roomFor(object));
    if (reserve != null && taken > 0) {
      reserve.takenBytes.merge(object, taken, Long::sum);
      reserve.leftBytes -= taken;
    }
  }

  void tick() {
    byLink.keySet().removeIf(hasRoom);
  }

  private @Nullable Reserve reserveIfFull(NodeId node) {
    if (!hasRoom.test(node)) {
      return byLink.computeIfAbsent(node, _ -> new Reserve());
    }
    if (!byLink.isEmpty()) {
      byLink.remove(node);
    }
    return null;
  }
}
