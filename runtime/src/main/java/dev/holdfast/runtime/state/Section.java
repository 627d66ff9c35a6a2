package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The committed writes that an object has yet to give to the log. A later write of a key replaces
 * the earlier one, so a counter is logged once for each batch. The batch's lock guards it.
 *
 * <p>A row in memory has a <em>stamp</em>: the number of the section that last wrote it, and its
 * place in that. The stamp tells whether the store has the row, and what a later write replaces.
 */
final class Section {
  /** The stamp of a row that was read from the store. Sections are numbered from 1. */
  static final long STORED = 0;

  /** An entry has room for fewer rows than this many bits can count. */
  private static final int PLACE_BITS = 22;

  private static final int ROWS_KEPT_MAX = 1024;
  private static final byte[] NO_LABEL = {};

  /** Stands for the deletion of all under a prefix. It is compared by identity. */
  private static final byte[] CLEARED = {};

  private final byte[] label;
  private final ArrayList<Key> keys = new ArrayList<>();
  private final ArrayList<byte @Nullable []> values = new ArrayList<>();
  private long sealed;
  private int bytes;

  Section(byte[] label) {
    this.label = label;
  }

  /** Returns the least stamp of what follows the first {@code sections}. */
  static long stampAfter(long sections) {
    return (sections + 1) << PLACE_BITS;
  }

  static boolean isSame(long stamp, long other) {
    return stamp >>> PLACE_BITS == other >>> PLACE_BITS;
  }

  /** Returns how many bytes it takes to begin a section of this object. */
  int headerBytes() {
    return 1 + Encoder.sizeOf(label.length) + label.length;
  }

  /** Returns the most that a write adds. A key without a label interrupts the section. */
  long sizeOf(Key key, byte @Nullable [] value) {
    return Changes.sizeOf(key.bytes(), value) + (Layout.isLabelled(key) ? 0 : 2 + headerBytes());
  }

  /** Returns the most that {@link #seal} would. */
  int sizeBytes() {
    return keys.isEmpty() ? 0 : headerBytes() + bytes;
  }

  /** Returns the stamp for a row that is not yet in this section. */
  long nextStamp() {
    return stampAfter(sealed) + keys.size();
  }

  void put(long stamp, Key key, byte @Nullable [] value) {
    int place = (int) (stamp - stampAfter(sealed));
    bytes += (int) sizeOf(key, value);
    if (place < keys.size()) {
      bytes -= (int) sizeOf(key, values.set(place, value));
    } else {
      keys.add(key);
      values.add(value);
    }
  }

  /** The rows under the prefix must lose their stamps, so that later writes come after this. */
  void clear(Key prefix) {
    bytes += (int) sizeOf(prefix, prefix.end().bytes());
    keys.add(prefix);
    values.add(CLEARED);
  }

  /** Returns the writes as encoded {@link Changes}, or null if there are none, and begins anew. */
  byte @Nullable [] seal() {
    if (keys.isEmpty()) {
      return null;
    }
    byte[] changes = encode();
    boolean isLarge = keys.size() > ROWS_KEPT_MAX;
    keys.clear();
    values.clear();
    if (isLarge) {
      keys.trimToSize();
      values.trimToSize();
    }
    bytes = 0;
    sealed++;
    return changes;
  }

  private byte[] encode() {
    var changes = new Changes(sizeBytes());
    byte[] present = null;
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      byte[] value = values.get(i);
      byte[] needed = Layout.isLabelled(key) ? label : NO_LABEL;
      if (needed != present) {
        present = needed;
        changes.section(needed);
      }
      if (value == null) {
        changes.delete(key.bytes());
      } else if (value == CLEARED) {
        changes.deleteRange(key.bytes(), key.end().bytes());
      } else {
        changes.put(key.bytes(), value);
      }
    }
    return changes.toBytes();
  }
}
