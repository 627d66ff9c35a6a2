package dev.holdfast.runtime.timer;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.Label;
import java.util.HexFormat;

/**
 * Names a timer. Each is stored twice: with its object, which has the last word on whether it is
 * set, and in its shard's index, by when it is due.
 */
record TimerId(ObjectAddress object, String family, String name) {
  static TimerId ofRow(Key row) {
    Decoder in = row.after(Layout.TIMERS);
    Key.readNumber(in);
    return new TimerId(ObjectAddress.read(in), in.text(), Key.readText(in));
  }

  boolean isWakeUp() {
    return family.equals(WaitingTimers.WAKE_UPS);
  }

  Label label(long dueMillis) {
    if (isWakeUp()) {
      return Label.NONE;
    }
    return new Label(
        "timer " + family, "timer " + family + "/" + visibleName(), Long.hashCode(dueMillis));
  }

  /** An operator types this back to drop the timer, so no two names may look alike. */
  private String visibleName() {
    var visible = new StringBuilder(name.length());
    for (int i = 0; i < name.length(); i++) {
      char next = name.charAt(i);
      boolean shows = next == ' ' ? i + 1 < name.length() : next > ' ' && next <= '~';
      if (shows && next != '\\') {
        visible.append(next);
      } else {
        visible.append("\\u").append(HexFormat.of().toHexDigits(next));
      }
    }
    return visible.toString();
  }

  static long dueOfRow(Key row) {
    return Key.readNumber(row.after(Layout.TIMERS));
  }

  /** Returns the part of a row's key that all timers of a family share. */
  static byte[] ownerAndFamily(ObjectAddress object, String family) {
    var out = new Encoder();
    object.write(out);
    return out.text(family).toBytes();
  }

  static Key rowKey(long dueMillis, byte[] ownerAndFamily, String name) {
    return Layout.TIMERS.number(dueMillis).raw(ownerAndFamily).text(name);
  }
}
