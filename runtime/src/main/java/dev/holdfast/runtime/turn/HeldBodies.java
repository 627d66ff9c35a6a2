package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.port.Limits;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps a handler that blocks from taking all of a node's room with the bodies of its requests or
 * messages, as the {@link Bulkhead} does for threads. Any thread may use it.
 *
 * <p>Large and modest bodies are counted apart, so that the first cannot shut out the second.
 */
final class HeldBodies {
  private final long bytesMax;

  /** At most two for each handler that the application declares. */
  private final Map<Kind, Share> shares = new HashMap<>();

  private record Kind(String handler, boolean modest) {}

  HeldBodies(Limits limits) {
    // Just under the half of the room at which everybody's large requests are refused.
    bytesMax = limits.nodeWaitingBytes() / 16 * 7;
  }

  synchronized Share shareOf(String handler, boolean modest) {
    return shares.computeIfAbsent(new Kind(handler, modest), _ -> new Share());
  }

  /** What the running turns of one handler hold. */
  final class Share {
    private final Map<Resident, Long> bytesByObject = new LinkedHashMap<>();
    private long bytes;

    /** Returns whether an object's turn may start. If so, call {@link #leave} after it. */
    synchronized boolean enter(Resident object, long moreBytes) {
      // A turn that is run again may begin before its first worker has left.
      leave(object);
      if (bytes + moreBytes > bytesMax) {
        // A turn that no longer counts has given its room back, and may never end.
        bytesByObject.keySet().stream().filter(Resident::isOver).toList().forEach(this::leave);
      }
      if (bytes > 0 && bytes + moreBytes > bytesMax) {
        return false;
      }
      bytesByObject.put(object, moreBytes);
      bytes += moreBytes;
      return true;
    }

    synchronized void leave(Resident object) {
      Long held = bytesByObject.remove(object);
      bytes -= held == null ? 0 : held;
    }
  }
}
