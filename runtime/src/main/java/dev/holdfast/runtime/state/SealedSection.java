package dev.holdfast.runtime.state;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.log.Changes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a {@link Section} that has ended. Nothing changes them any more, so any one thread
 * may encode them while the object's turns go on.
 */
public final class SealedSection {
  private static final byte[] NO_LABEL = {};

  private final byte[] label;
  private List<LoggedRows> front;
  private Key[] keys;
  private byte[] @Nullable [] values;
  private final int count;
  private final int bytesMax;
  private byte @Nullable [] encoded;

  /** Takes over the list and the arrays, of which the first {@code count} places are in use. */
  SealedSection(
      byte[] label,
      List<LoggedRows> front,
      Key[] keys,
      byte[] @Nullable [] values,
      int count,
      int bytesMax) {
    this.label = label;
    this.front = front;
    this.keys = keys;
    this.values = values;
    this.count = count;
    this.bytesMax = bytesMax;
  }

  /** Returns the most that {@link #encode} will. */
  public int bytesMax() {
    return bytesMax;
  }

  /** Returns the writes as {@link Changes}, which only the first call encodes. */
  public byte[] encode() {
    if (encoded == null) {
      encoded = encodeAnew();
      // Its batch is charged for the writes only once.
      front = List.of();
      keys = Section.NO_KEYS;
      values = Section.NO_VALUES;
    }
    return encoded;
  }

  private byte[] encodeAnew() {
    var changes = new Changes(bytesMax);
    if (!front.isEmpty()) {
      changes.section(label);
    }
    for (int i = 0; i < front.size(); i++) {
      front.get(i).addTo(changes);
    }
    var _ = addRows(changes, front.isEmpty() ? null : label);
    Invariant.check(changes.sizeBytes() <= bytesMax, "a section is larger than its turns said");
    return changes.toBytes();
  }

  /** Returns its rows, without its front, as part of the front of a later section. */
  LoggedRows rows() {
    return changes -> {
      if (addRows(changes, label) != label) {
        changes.section(label);
      }
    };
  }

  /** Returns the label under which the list ends. */
  private byte @Nullable [] addRows(Changes changes, byte @Nullable [] labelSoFar) {
    byte[] present = labelSoFar;
    for (int i = 0; i < count; i++) {
      Key key = keys[i];
      byte[] value = values[i];
      byte[] needed = Layout.isLabelled(key) ? label : NO_LABEL;
      if (needed != present) {
        present = needed;
        changes.section(needed);
      }
      if (value == null) {
        changes.delete(key.bytes());
      } else {
        changes.put(key.bytes(), value);
      }
    }
    return present;
  }
}
