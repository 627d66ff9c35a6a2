package dev.holdfast.runtime.work.message;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * How many messages one sender may have in flight to each receiver. That is halved when a receiver
 * takes only part of a flight, and grows by one for each whole flight that it takes. It only sets a
 * pace, so it is not undone with a turn. For the sender's worker.
 */
final class FlightSizes {
  private static final int MESSAGES_MAX = 256;

  /** One waits while the other is handled. */
  private static final int MESSAGES_MIN = 2;

  private static final int RECEIVERS_MAX = 256;

  private final SequencedMap<ObjectAddress, Double> reduced = new LinkedHashMap<>();

  int of(ObjectAddress receiver) {
    Double size = reduced.get(receiver);
    return size == null ? MESSAGES_MAX : size.intValue();
  }

  void onAccepted(ObjectAddress receiver) {
    // Even an empty map would hash the receiver, whose name has left the caches.
    if (!reduced.isEmpty()) {
      reduced.computeIfPresent(receiver, (_, size) -> size < MESSAGES_MAX ? size + 1 / size : null);
    }
  }

  void onPartlyTaken(ObjectAddress receiver) {
    reduced.putLast(receiver, Math.max(MESSAGES_MIN, of(receiver) / 2.0));
    if (reduced.size() > RECEIVERS_MAX) {
      reduced.pollFirstEntry();
    }
  }
}
