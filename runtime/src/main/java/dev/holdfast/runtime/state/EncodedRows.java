package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.Changes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some of a {@link Section}'s rows, as the log will have them. A write takes the place of its key's
 * last one, if that is as long. It keeps no key or value, so the collector has nothing to follow.
 */
final class EncodedRows {
  static final int REFUSED = -1;

  private static final int ROWS_MIN = 8;
  private static final int PROBES_MAX = 8;
  private static final int SPARSE_UNTIL_SHRUNK = 64;

  // What is noted of each row.
  private static final int FINGERPRINT = 0;
  private static final int KEY_LENGTH = 1;
  private static final int START = 2;
  private static final int SIZE = 3;
  private static final int NOTES = 4;

  private final Changes changes = new Changes();
  private int[] notes = new int[NOTES * ROWS_MIN];
  private int count;

  /**
   * A hash table that is at most half full. A slot is {@link #base} plus the latest row with some
   * fingerprint. Keys that collide push each other out, and are then only logged more than once.
   */
  private int[] slots = new int[2 * ROWS_MIN];

  /** Any lower slot is free, so raising this frees them all. */
  private int base = 1;

  /**
   * How many of the slots are in use. It follows the size of the sections, since one large section
   * would otherwise spread all later ones over more memory than stays in the processor's cache.
   */
  private int slotCount = slots.length;

  /** How many sections in a row have used few of them. Growing again moves every row. */
  private int sparseSections;

  boolean isEmpty() {
    return count == 0;
  }

  long weightBytes() {
    return changes.buffer().length + (long) Integer.BYTES * (notes.length + slots.length);
  }

  /**
   * Returns how many bytes it has added, or {@link #REFUSED} if the key has another length here.
   */
  int tryPut(Key key, byte @Nullable [] value) {
    if (2 * count >= slotCount) {
      grow();
    }
    int fingerprint = key.fingerprint();
    int slot = slotOf(fingerprint);
    int at = NOTES * (slots[slot] - base);
    if (slots[slot] >= base
        && notes[at + KEY_LENGTH] == key.length()
        && key.isAt(
            0,
            changes.buffer(),
            notes[at + START] + Changes.keyOffset(key.length()),
            key.length())) {
      if (notes[at + SIZE] != key.sizeOfChange(value)) {
        return REFUSED;
      } else if (value != null) {
        int end = notes[at + START] + notes[at + SIZE];
        System.arraycopy(value, 0, changes.buffer(), end - value.length, value.length);
      }
      return 0;
    }
    int start = changes.sizeBytes();
    key.addTo(changes, value);
    at = NOTES * count;
    notes[at + FINGERPRINT] = fingerprint;
    notes[at + KEY_LENGTH] = key.length();
    notes[at + START] = start;
    notes[at + SIZE] = changes.sizeBytes() - start;
    slots[slot] = base + count++;
    return notes[at + SIZE];
  }

  /** Adds the rows to other changes, and begins anew. */
  void moveTo(Changes others) {
    others.add(changes);
    changes.clear();
    sparseSections = 8 * count < slotCount ? sparseSections + 1 : 0;
    if (sparseSections == SPARSE_UNTIL_SHRUNK) {
      sparseSections = 0;
      slotCount = Math.max(2 * ROWS_MIN, slotCount / 2);
    }
    freeSlots();
    count = 0;
  }

  private void grow() {
    slotCount *= 2;
    if (slotCount > slots.length) {
      slots = new int[slotCount];
      notes = Arrays.copyOf(notes, NOTES * slotCount / 2);
    }
    freeSlots();
    for (int row = 0; row < count; row++) {
      slots[slotOf(notes[NOTES * row + FINGERPRINT])] = base + row;
    }
  }

  private void freeSlots() {
    base += count;
    if (base > Integer.MAX_VALUE / 2) {
      Arrays.fill(slots, 0);
      base = 1;
    }
  }

  /** Returns the slot of a fingerprint, or else the one that it is to take. */
  private int slotOf(int fingerprint) {
    int mask = slotCount - 1;
    int slot = fingerprint >>> Integer.numberOfLeadingZeros(mask);
    for (int left = PROBES_MAX - 1; left > 0; left--, slot = (slot + 1) & mask) {
      if (slots[slot] < base || notes[NOTES * (slots[slot] - base) + FINGERPRINT] == fingerprint) {
        break;
      }
    }
    return slot;
  }
}
