package dev.holdfast.runtime.state;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The committed writes that an object has yet to give to the log. Small ones are encoded as their
 * turn commits, while they are in the processor's cache. A later write of a key replaces the
 * earlier one, so a counter is logged once for each batch. The batch's lock guards it.
 *
 * <p>A row in memory has a <em>stamp</em>: the number of the section that last wrote it, which
 * tells whether the store has the row.
 */
final class Section {
  /** The stamp of a row that was read from the store. Sections are numbered from 1. */
  static final long STORED = 0;

  private static final int ROWS_KEPT_MAX = 2048;
  private static final int ROWS_MIN = 8;
  private static final int SCRATCH_BYTES_PER_ROW = 64;
  private static final int SCRATCH_PART_OF_CACHE = 4;
  private static final int PACKED_VALUE_BYTES_MAX = 512;

  /** An object whose batches have fewer rows keeps no buffer between them. */
  private static final int ROWS_UNTIL_BUFFERS_STAY = 64;

  private static final byte[] NO_LABEL = {};

  private final byte[] label;

  /** What comes before all the rows. */
  private @Nullable Changes front;

  private @Nullable EncodedRows packed;

  /**
   * What comes last, and is encoded at the seal: rows that are large, have no label, or have
   * changed their length. Any later write of such a key joins them.
   */
  private @Nullable Map<Key, byte @Nullable []> loose;

  /** Has the {@link Key#bit} of each loose row. */
  private long looseBits;

  private int rows;
  private long sealed;
  private int bytes;

  /** The most rows that a section has had since the buffers were made. */
  private int mostRows;

  private long bufferBytes;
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
    return 1 + Encoder.sizeOfBytes(label.length);
  }

  /** Returns the most that a write adds. A key without a label interrupts the section. */
  long sizeOf(Key key, byte @Nullable [] value) {
    return (long) key.sizeOfChange(value) + (Layout.isLabelled(key) ? 0 : 2 + headerBytes());
  }

  /** Returns the most that {@link #seal} would. */
  int sizeBytes() {
    return bytes == 0 ? 0 : headerBytes() + bytes;
  }

  /** Returns about what the arrays take that are kept for the next batch, here and in outboxes. */
  long scratchBytes() {
    int most = Math.min(Math.max(mostRows, rows), rowsKeptMax);
    return bufferBytes + (long) SCRATCH_BYTES_PER_ROW * Math.max(0, most - ROWS_MIN);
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
    if (Layout.isLabelled(key)
        && (value == null || value.length <= PACKED_VALUE_BYTES_MAX)
        && (loose == null || (looseBits & key.bit()) == 0 || !loose.containsKey(key))) {
      packed = packed == null ? new EncodedRows() : packed;
      int added = packed.tryPut(key, value);
      if (added != EncodedRows.REFUSED) {
        rows += added > 0 ? 1 : 0;
        bytes += added;
        return;
      }
    }
    putLoose(key, value);
  }

  private void putLoose(Key key, byte @Nullable [] value) {
    loose = loose == null ? new LinkedHashMap<>(2) : loose;
    looseBits |= key.bit();
    int before = loose.size();
    byte[] earlier = loose.put(key, value);
    bytes += (int) (sizeOf(key, value) - (loose.size() == before ? sizeOf(key, earlier) : 0));
    rows += loose.size() - before;
  }

  /** Adds writes that any {@link #put} since the last range deletion is to come after. */
  void log(List<LoggedRows> writes, int bytesMax) {
    if (!writes.isEmpty()) {
      front = front == null ? new Changes(bytesMax) : front;
      int before = front.sizeBytes();
      for (int i = 0; i < writes.size(); i++) {
        writes.get(i).addTo(front);
      }
      int added = front.sizeBytes() - before;
      Invariant.check(added <= bytesMax, "logged rows are larger than their turn said");
      rows += writes.size();
      bytes += added;
    }
  }

  /** No later write may take the place of one that precedes this, so those go to the front. */
  void clear(Key prefix) {
    byte[] end = prefix.end().bytes();
    front = front == null ? new Changes() : front;
    if (!moveRowsTo(front, true)) {
      front.section(label);
    }
    front.deleteRange(prefix.bytes(), end);
    bytes += (int) sizeOf(prefix, end);
  }

  /** Returns the writes as encoded {@link Changes}, or null if there are none, and begins anew. */
  byte @Nullable [] seal() {
    byte[] encoded = null;
    if (bytes > 0) {
      var changes = new Changes(sizeBytes());
      boolean hasFront = front != null && front.sizeBytes() > 0;
      if (front != null && hasFront) {
        changes.section(label).add(front);
        front.clear();
      }
      var _ = moveRowsTo(changes, hasFront);
      encoded = changes.toBytes();
      Invariant.check(encoded.length <= sizeBytes(), "a section is larger than its turns said");
      bytes = 0;
      sealed++;
    }
    mostRows = Math.max(mostRows, rows);
    rows = 0;
    weighBuffers();
    return encoded;
  }

  private void weighBuffers() {
    bufferBytes =
        (front == null ? 0 : front.buffer().length) + (packed == null ? 0 : packed.weightBytes());
    mostRows = mostRows > rowsKeptMax ? 0 : mostRows;
    if (mostRows < ROWS_UNTIL_BUFFERS_STAY
        || bufferBytes > (long) SCRATCH_BYTES_PER_ROW * rowsKeptMax) {
      front = null;
      packed = null;
      bufferBytes = 0;
    }
  }

  /** Returns whether the changes are now under the object's label, given whether they were. */
  private boolean moveRowsTo(Changes changes, boolean wereLabelled) {
    byte[] present = wereLabelled ? label : null;
    if (packed != null && !packed.isEmpty()) {
      packed.moveTo(wereLabelled ? changes : changes.section(label));
      present = label;
    }
    if (loose != null) {
      for (Map.Entry<Key, byte @Nullable []> row : loose.entrySet()) {
        byte[] needed = Layout.isLabelled(row.getKey()) ? label : NO_LABEL;
        if (needed != present) {
          present = needed;
          changes.section(needed);
        }
        row.getKey().addTo(changes, row.getValue());
      }
      loose = null;
      looseBits = 0;
    }
    return present == label;
  }
}
