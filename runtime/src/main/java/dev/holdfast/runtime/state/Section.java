package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The committed writes that an object has yet to give to the log. A later write of a key replaces
 * the earlier one, so a counter is logged once for each batch. The batch's lock guards it.
 *
 * <p>A row in memory has a <em>stamp</em>: the number of the section that last wrote it, which
 * tells whether the store has the row.
 */
final class Section {
  /** The stamp of a row that was read from the store. Sections are numbered from 1. */
  static final long STORED = 0;

  private static final int ROWS_KEPT_MAX = 1024;
  private static final int ROWS_MIN = 8;
  private static final Key[] NO_KEYS = {};
  private static final byte[] @Nullable [] NO_VALUES = {};
  private static final int[] NO_SLOTS = {};
  private static final byte[] NO_LABEL = {};

  /** Stands for the deletion of all under a prefix. It is compared by identity. */
  private static final byte[] CLEARED = {};

  private final byte[] label;
  private final KeyHash hash;
  private Key[] keys = NO_KEYS;
  private byte[] @Nullable [] values = NO_VALUES;

  /** A hash table that is at most half full. A slot is a key's place plus {@link #base}. */
  private int[] slots = NO_SLOTS;

  /** Any lower slot is free, so a seal frees them all by raising this. */
  private int base = 1;

  private int count;

  /** The writes before this place precede a range deletion, so no later one may take their place. */
  private int replacedFrom;

  private long sealed;
  private int bytes;

  Section(byte[] label, KeyHash hash) {
    this.label = label;
    this.hash = hash;
  }

  /** Returns the least stamp of what follows the first {@code sections}. */
  static long stampAfter(long sections) {
    return sections + 1;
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
    return count == 0 ? 0 : headerBytes() + bytes;
  }

  long stamp() {
    return stampAfter(sealed);
  }

  void put(Key key, byte @Nullable [] value) {
    reserve();
    int slot = slotOf(key);
    int place = slots[slot] - base;
    bytes += (int) sizeOf(key, value);
    if (place >= replacedFrom) {
      bytes -= (int) sizeOf(key, values[place]);
      values[place] = value;
    } else {
      slots[slot] = base + count;
      add(key, value);
    }
  }

  void clear(Key prefix) {
    reserve();
    bytes += (int) sizeOf(prefix, prefix.end().bytes());
    add(prefix, CLEARED);
    replacedFrom = count;
  }

  /** Returns the writes as encoded {@link Changes}, or null if there are none, and begins anew. */
  byte @Nullable [] seal() {
    if (count == 0) {
      return null;
    }
    byte[] changes = encode();
    if (keys.length > ROWS_KEPT_MAX || base > Integer.MAX_VALUE / 2) {
      keys = NO_KEYS;
      values = NO_VALUES;
      slots = NO_SLOTS;
      base = 1;
    } else {
      Arrays.fill(values, 0, count, null);
      base += count;
    }
    count = 0;
    replacedFrom = 0;
    bytes = 0;
    sealed++;
    return changes;
  }

  private void add(Key key, byte @Nullable [] value) {
    keys[count] = key;
    values[count++] = value;
  }

  private void reserve() {
    if (count == keys.length) {
      keys = Arrays.copyOf(keys, Math.max(ROWS_MIN, 2 * count));
      values = Arrays.copyOf(values, keys.length);
      slots = new int[2 * keys.length];
      for (int place = replacedFrom; place < count; place++) {
        slots[slotOf(keys[place])] = base + place;
      }
    }
  }

  /** Returns the key's slot, or else the free one where it belongs. */
  private int slotOf(Key key) {
    int mask = slots.length - 1;
    int slot = (int) hash.of(key) & mask;
    while (slots[slot] >= base && !keys[slots[slot] - base].equals(key)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private byte[] encode() {
    var changes = new Changes(sizeBytes());
    byte[] present = null;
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
      } else if (value == CLEARED) {
        changes.deleteRange(key.bytes(), key.end().bytes());
      } else {
        changes.put(key.bytes(), value);
      }
    }
    return changes.toBytes();
  }
}
