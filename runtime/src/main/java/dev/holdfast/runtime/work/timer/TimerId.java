package dev.holdfast.runtime.work.timer;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.parking.Notice;
import dev.holdfast.runtime.state.Key;
import java.util.HexFormat;

/** Names one of an object's timers. */
public record TimerId(String family, String name) {
  static TimerId of(Key entryName) {
    var in = new Decoder(entryName.bytes());
    return new TimerId(in.text(), Key.readText(in));
  }

  static TimerId of(Notice notice) {
    String[] familyAndName = notice.subject().split("/", 2);
    return new TimerId(familyAndName[0], familyAndName[1]);
  }

  /** Returns what the names of a family's entries begin with. */
  static Key prefixOf(String family) {
    return Index.START.name(family);
  }

  public Key entryName() {
    return prefixOf(family).text(name);
  }

  public Label label(long dueMillis) {
    return new Label(
        "timer " + family, "timer " + family + "/" + visibleName(), Long.hashCode(dueMillis));
  }

  public Notice notice(long dueMillis, String reason) {
    return new Notice(Notice.Kind.TIMER, label(dueMillis), family + "/" + name, 1, reason);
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
}
