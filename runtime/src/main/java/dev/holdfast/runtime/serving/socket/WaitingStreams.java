package dev.holdfast.runtime.serving.socket;

import dev.holdfast.runtime.object.turn.HeldOutputs;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A shard's streams that wait for their links. S4: what they hold counts as if it were still at its
 * object's gate, so an object that sends more than a link carries is held back. For the loop only.
 */
final class WaitingStreams {
  private final Map<OwnerStream, Charge> charges = new LinkedHashMap<>();

  private static final class Charge {
    final HeldOutputs object;
    long bytes;

    Charge(HeldOutputs object) {
      this.object = object;
    }

    void set(long heldBytes) {
      object.add(heldBytes - bytes);
      bytes = heldBytes;
    }
  }

  /** Charges an object for all that one of its streams now holds. */
  void add(OwnerStream stream, HeldOutputs object) {
    var charge = new Charge(object);
    charge.set(stream.unsentBytes());
    Charge earlier = charges.put(stream, charge);
    if (earlier != null) {
      earlier.set(0);
    }
  }

  /** A link that takes nothing counts as broken once it would stop the object for everybody. */
  void tick() {
    charges.forEach((stream, charge) -> {
      if (stream.isStalled() && charge.object.stopsTurns()) {
        stream.end();
      }
      charge.set(stream.unsentBytes());
    });
    charges.values().removeIf(charge -> charge.bytes == 0);
  }

  boolean isEmpty() {
    return charges.isEmpty();
  }

  void fence() {
    charges.keySet().forEach(OwnerStream::end);
    charges.values().forEach(charge -> charge.set(0));
    charges.clear();
  }
}
