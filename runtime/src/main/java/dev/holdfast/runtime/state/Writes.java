package dev.holdfast.runtime.state;

import dev.holdfast.replication.Tenure;
import dev.holdfast.replication.log.Changes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the present turn has written, in order. It is emptied for each turn. */
final class Writes {
  /** Few turns write more keys than this, and a look at each is cheaper than a table. */
  private static final int UNINDEXED_MAX = 16;

  /** The rest of their entry is for what feeds note of any write. */
  private static final int COPIES_BYTES_MAX = Tenure.ENTRY_BYTES_MAX - (64 << 10);

  private static final int ABSENT = -1;

  private Key[] keys = new Key[0];
  private byte[] @Nullable [] values = new byte[0][];
  private boolean[] readable = new boolean[0];
  private int count;
  private long heldBytes;
  private List<Key> abandoned = List.of();
  private @Nullable Map<Key, Integer> index;
  private boolean overflowed;

  /** The places of the writes that could be saved without the others. Few turns have any. */
  private @Nullable BitSet copies;

  /** How many changes have begun and not ended. A stack can overflow in the middle of any. */
  private int unfinished;

  void beginChange() {
    unfinished++;
  }

  void endChange() {
    unfinished--;
  }

  boolean isTorn() {
    return unfinished > 0;
  }

  boolean isEmpty() {
    return count == 0 && abandoned.isEmpty();
  }

  boolean hasAnyIn(Key from, Key to, boolean countsDeletions) {
    for (int i = 0; i < count; i++) {
      if ((countsDeletions || values[i] != null) && keys[i].isIn(from, to)) {
        return true;
      }
    }
    return false;
  }

  @Nullable Version get(Key key) {
    int at = indexOf(key);
    return at == ABSENT ? null : new Version(key, values[at]);
  }

  /** Replaces any earlier write of the key. */
  void put(Key key, byte @Nullable [] value) {
    int at = indexOf(key);
    if (at != ABSENT) {
      hold(lengthOf(value) - lengthOf(values[at]));
      if (copies != null) {
        copies.clear(at);
      }
      values[at] = value;
      return;
    }
    append(key, value, true);
  }

  /** Writes to a free key. If only this turn has freed it, the write cannot be saved without it. */
  void putCopy(Key key, byte[] value) {
    int at = count;
    put(key, value);
    if (count > at) {
      copies = copies == null ? new BitSet() : copies;
      copies.set(at);
    }
  }

  /** Returns whether a write, or the entry, has been refused as too large. */
  boolean hasOverflowed() {
    return overflowed;
  }

  /** Returns as many copies as one entry holds, and at least one if there is any. */
  List<Map.Entry<Key, byte[]>> firstCopies() {
    var first = new ArrayList<Map.Entry<Key, byte[]>>();
    long bytes = 0;
    for (int at : copies == null ? new int[0] : copies.stream().toArray()) {
      bytes += Changes.sizeOf(keys[at].bytes(), values[at]);
      if (bytes > COPIES_BYTES_MAX && !first.isEmpty()) {
        break;
      }
      first.add(Map.entry(keys[at], Objects.requireNonNull(values[at])));
    }
    return first;
  }

  /** Adds a write that only the log will see. */
  void putUnread(Key key, byte @Nullable [] value) {
    append(key, value, false);
  }

  /** Adds the deletion of all under a prefix, which only the log will see, and sees last. */
  void abandon(Key prefix) {
    abandoned = Stream.concat(abandoned.stream(), Stream.of(prefix)).toList();
  }

  /** Visits the writes that turns may read. */
  void forEachReadable(BiConsumer<Key, byte @Nullable []> visitor) {
    for (int i = 0; i < count; i++) {
      if (readable[i]) {
        visitor.accept(keys[i], values[i]);
      }
    }
  }

  private long entryBytes() {
    long bytes = 0;
    for (int i = 0; i < count; i++) {
      bytes += Changes.sizeOf(keys[i].bytes(), values[i]);
    }
    for (Key prefix : abandoned) {
      bytes += Changes.sizeOf(prefix.bytes(), prefix.end().bytes());
    }
    return bytes;
  }

  byte[] toEntry(int bytesMax) {
    long bytes = entryBytes();
    if (bytes > bytesMax) {
      throw tooLarge(bytesMax, bytes);
    }
    var entry = new Changes((int) bytes);
    for (int i = 0; i < count; i++) {
      byte[] value = values[i];
      if (value == null) {
        entry.delete(keys[i].bytes());
      } else {
        entry.put(keys[i].bytes(), value);
      }
    }
    for (Key prefix : abandoned) {
      entry.deleteRange(prefix.bytes(), prefix.end().bytes());
    }
    return entry.toBytes();
  }

  void clear() {
    Arrays.fill(keys, 0, count, null);
    Arrays.fill(values, 0, count, null);
    if (index != null) {
      resize(UNINDEXED_MAX);
      index = null;
    }
    abandoned = List.of();
    count = 0;
    unfinished = 0;
    heldBytes = 0;
    overflowed = false;
    copies = null;
  }

  private void append(Key key, byte @Nullable [] value, boolean isReadable) {
    hold(key.length() + lengthOf(value));
    beginChange();
    if (count == keys.length) {
      resize(Math.max(UNINDEXED_MAX, 2 * count));
    }
    keys[count] = key;
    values[count] = value;
    readable[count++] = isReadable;
    if (index != null) {
      index.put(key, count - 1);
    } else if (count > UNINDEXED_MAX) {
      index = new HashMap<>();
      for (int i = 0; i < count; i++) {
        index.put(keys[i], i);
      }
    }
    endChange();
  }

  /** Fails a turn that is far too large to be saved, before its writes have filled the heap. */
  private void hold(long moreBytes) {
    if (heldBytes + moreBytes > 2L * Tenure.ENTRY_BYTES_MAX) {
      throw tooLarge(Tenure.ENTRY_BYTES_MAX, heldBytes + moreBytes);
    }
    heldBytes += moreBytes;
  }

  private IllegalStateException tooLarge(int bytesMax, long bytes) {
    overflowed = true;
    return new IllegalStateException("a turn may write " + bytesMax + " bytes, not " + bytes);
  }

  private static int lengthOf(byte @Nullable [] value) {
    return value == null ? 0 : value.length;
  }

  private int indexOf(Key key) {
    if (index != null) {
      return index.getOrDefault(key, ABSENT);
    }
    for (int i = 0; i < count; i++) {
      if (keys[i].equals(key)) {
        return i;
      }
    }
    return ABSENT;
  }

  private void resize(int capacity) {
    // The keys' length is taken for all three, so it must not grow if the stack overflows here.
    values = Arrays.copyOf(values, capacity);
    readable = Arrays.copyOf(readable, capacity);
    keys = Arrays.copyOf(keys, capacity);
  }
}
