package dev.holdfast.runtime.serving.socket;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * All that one turn has for entry nodes.
 *
 * @param number its place among the object's stored deliveries, or 0 if its turn wrote nothing
 */
record Delivery(long number, List<Directive> directives) {
  static Delivery read(Decoder in) {
    return new Delivery(in.number(), in.list(Directive::read));
  }

  Encoder write(Encoder out) {
    return out.number(number).list(directives, Directive::write);
  }

  /** Returns the part that concerns one session. */
  Delivery partFor(long session) {
    var part = new ArrayList<>(directives);
    part.removeIf(it -> !it.isFor(session));
    return new Delivery(number, part);
  }

  /**
   * Returns it in pieces that may go in different frames, if it is large. A stored one stays whole,
   * since its number says that all of it has come.
   */
  List<Delivery> pieces(int largeBytes) {
    if (directives.isEmpty()) {
      return List.of();
    }
    return number != 0 || weightBytes() < largeBytes
        ? List.of(this)
        : directives.stream().map(it -> new Delivery(0, List.of(it))).toList();
  }

  /** Returns whether its turn deleted the object. */
  boolean endsSessions() {
    return !directives.isEmpty() && directives.getLast() instanceof Directive.End;
  }

  int weightBytes() {
    int bytes = 64;
    for (Directive directive : directives) {
      bytes += directive.weightBytes();
    }
    return bytes;
  }
}
