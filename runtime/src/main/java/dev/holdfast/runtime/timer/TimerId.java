package dev.holdfast.runtime.timer;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.PercentEncoding;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.Label;

/**
 * Names one setting of a timer. Its object stores it twice: by name, which has the last word on
 * whether it is set, and by when it is due.
 */
record TimerId(long dueMillis, String family, String name) {
  /** What the object stores. {@code failures} counts the times that the handler has thrown. */
  record Setting(long dueMillis, int failures) {
    /** A timer is parked at this many failures, which take about thirteen seconds. */
    static final int FAILURES_MAX = 8;

    static Setting decode(byte[] stored) {
      var in = new Decoder(stored);
      return new Setting(in.number(), in.count());
    }

    /** A parked timer has a notice, and no row by its time. */
    boolean isParked() {
      return failures >= FAILURES_MAX;
    }

    byte[] encode() {
      return new Encoder(24).number(dueMillis).number(failures).toBytes();
    }
  }

  static TimerId ofRow(Key row) {
    Decoder in = row.after(Layout.TIMERS);
    return new TimerId(Key.readNumber(in), in.text(), Key.readText(in));
  }

  Label label() {
    // The author's name may be any text. This form of it keys a notice, and an operator types it.
    String event = "timer " + family + "/" + PercentEncoding.encode(name);
    return new Label("timer " + family, event, Long.hashCode(dueMillis));
  }

  Key rowKey() {
    return Layout.TIMERS.number(dueMillis).name(family).text(name);
  }
}
