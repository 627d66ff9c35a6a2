package dev.holdfast.runtime.state;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

  private static final int ROWS_KEPT_MAX = 2048;
  private static final int SPARSE_UNTIL_SHRUNK = 64;
  private static final int ROWS_MIN = 8;
  private static final int SCRATCH_BYTES_PER_ROW = 64;
  private static final int SCRATCH_PART_OF_CACHE = 4;
  private static final int PROBES_MAX = 8;
  private static final Key[] NO_KEYS = {};
  private static final byte[] @Nullable [] NO_VALUES = {};
  private static final int[] NO_SLOTS = {};
  private static final byte[] NO_LABEL = {};

  private final byte[] label;

  /** What comes before all the rows. */
  private final ArrayList<LoggedRows> front = new ArrayList<>(0);

  private Key[] keys = NO_KEYS;
  private byte[] @Nullable [] values = NO_VALUES;

  /**
   * A hash table that is at most half full. A slot is a key's place plus {@link #base}. Keys that
   * collide too often push each other out, and are then only logged more than once.
   */
  private int[] slots = NO_SLOTS;

  /** Any lower slot is free, so a seal frees them all by raising this. */
  private int base = 1;

  /**
   * How many of the slots are in use. It follows the size of the sections, since one large section
   * would otherwise spread all later ones over more memory than stays in the processor's cache.
   */
  private int slotCount;

  /** How many sections in a row have used few of them. Growing again moves every key. */
  private int sparseSections;

  private int count;

  private long sealed;
  private int bytes;

  /** The most rows that the arrays have held since they were made. */
  private int mostRows;

  private int rowsKeptMax = ROWS_KEPT_MAX;

  Section(byte[] label) {
    this.label = label;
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
    return bytes == 0 ? 0 : headerBytes() + bytes;
  }

  /** Returns about what the arrays take that are kept for the next batch, here and in outboxes. */
  long scratchBytes() {
    int rows = Math.min(Math.max(mostRows, count + front.size()), rowsKeptMax);
    return (long) SCRATCH_BYTES_PER_ROW * Math.max(0, rows - ROWS_MIN);
  }

  /** Has them take no more than a part of the object's cache, from the next seal on. */
  void fitScratchTo(long cacheBytes) {
    rowsKeptMax =
        Math.clamp(
            cacheBytes / SCRATCH_PART_OF_CACHE / SCRATCH_BYTES_PER_ROW, ROWS_MIN, ROWS_KEPT_MAX);
  }

  long stamp() {
    return stampAfter(sealed);
  }

  void put(Key key, byte @Nullable [] value) {
    reserve();
    int slot = slotOf(key);
    int place = slots[slot] - base;
    bytes += (int) sizeOf(key, value);
    if (place >= 0) {
      bytes -= (int) sizeOf(key, values[place]);
      values[place] = value;
    } else {
      slots[slot] = base + count;
      add(key, value);
    }
  }

  /** Adds writes that any {@link #put} since the last range deletion is to come after. */
  void log(List<LoggedRows> writes, int writesBytes) {
    for (int i = 0; i < writes.size(); i++) {
      front.add(writes.get(i));
    }
    bytes += writesBytes;
  }

  /** No later write may take the place of one that precedes this, so those are encoded now. */
  void clear(Key prefix) {
    byte[] end = prefix.end().bytes();
    Changes earlier = encodeRows(new Changes(), label, true).deleteRange(prefix.bytes(), end);
    front.add(changes -> changes.add(earlier));
    forgetRows();
    bytes += (int) sizeOf(prefix, end);
  }

  /** Returns the writes as encoded {@link Changes}, or null if there are none, and begins anew. */
  byte @Nullable [] seal() {
    if (bytes == 0) {
      dropLargeArrays();
      return null;
    }
    var changes = new Changes(sizeBytes());
    if (!front.isEmpty()) {
      changes.section(label);
      for (int i = 0; i < front.size(); i++) {
        front.get(i).addTo(changes);
      }
    }
    byte[] encoded = encodeRows(changes, front.isEmpty() ? null : label, false).toBytes();
    Invariant.check(encoded.length <= sizeBytes(), "a section is larger than its turns said");
    forgetRows();
    front.clear();
    dropLargeArrays();
    bytes = 0;
    sealed++;
    return encoded;
  }

  private void forgetRows() {
    mostRows = Math.max(mostRows, count + front.size());
    Arrays.fill(keys, 0, count, null);
    Arrays.fill(values, 0, count, null);
    base += count;
    sparseSections = 8 * count < slotCount ? sparseSections + 1 : 0;
    if (sparseSections == SPARSE_UNTIL_SHRUNK) {
      sparseSections = 0;
      slotCount /= 2;
    }
    count = 0;
  }

  /** It must be empty. */
  private void dropLargeArrays() {
    if (mostRows > rowsKeptMax || base > Integer.MAX_VALUE / 2) {
      front.trimToSize();
      keys = NO_KEYS;
      values = NO_VALUES;
      slots = NO_SLOTS;
      base = 1;
      slotCount = 0;
      mostRows = 0;
    }
  }

  private void add(Key key, byte @Nullable [] value) {
    keys[count] = key;
    values[count++] = value;
  }

  private void reserve() {
    if (count == keys.length) {
      keys = Arrays.copyOf(keys, Math.max(ROWS_MIN, 2 * count));
      values = Arrays.copyOf(values, keys.length);
    }
    if (2 * count >= slotCount) {
      slotCount = Math.max(2 * ROWS_MIN, 2 * slotCount);
      slots = slotCount > slots.length ? new int[slotCount] : slots;
      base += count;
      for (int place = 0; place < count; place++) {
        slots[slotOf(keys[place])] = base + place;
      }
    }
  }

  /** Returns the key's slot, or else one that is now free for it. */
  private int slotOf(Key key) {
    int mask = slotCount - 1;
    int slot = key.fingerprint() >>> Integer.numberOfLeadingZeros(mask);
    for (int left = PROBES_MAX; left > 0; left--, slot = (slot + 1) & mask) {
      if (slots[slot] < base || keys[slots[slot] - base].equals(key)) {
        return slot;
      }
    }
    slot = (slot - 1) & mask;
    slots[slot] = 0;
    return slot;
  }

  private Changes encodeRows(Changes changes, byte @Nullable [] labelSoFar, boolean endsLabelled) {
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
    return endsLabelled && present != label ? changes.section(label) : changes;
  }
}
