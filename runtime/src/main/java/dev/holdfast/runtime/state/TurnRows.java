package dev.holdfast.runtime.state;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The last value that a turn has written to each key, which is null for a deletion. Most turns have
 * a few, and keep them in a list. They go into a tree once there are more, or their order is
 * needed.
 */
final class TurnRows {
  private static final int LISTED_MAX = 32;
  private static final Key[] NO_KEYS = {};
  private static final byte[] @Nullable [] NO_VALUES = {};

  private Key[] keys = NO_KEYS;
  private byte[] @Nullable [] values = NO_VALUES;
  private int count;

  /** Has the {@link Key#bit} of each key in the list, so that few searches are needed. */
  private long bits;

  /** Once there is one, the list is empty. */
  private @Nullable TreeMap<Key, byte @Nullable []> tree;

  boolean isEmpty() {
    return tree == null ? count == 0 : tree.isEmpty();
  }

  /** Returns {@link RowSet#UNKNOWN} for a key that was not written. */
  byte @Nullable [] get(Key key) {
    if (tree != null) {
      return tree.getOrDefault(key, RowSet.UNKNOWN);
    }
    int place = placeOf(key);
    return place == count ? RowSet.UNKNOWN : values[place];
  }

  /** Returns what {@link #get} would have. */
  byte @Nullable [] put(Key key, byte @Nullable [] value) {
    if (tree != null || count == LISTED_MAX) {
      int before = sorted().size();
      byte[] earlier = sorted().put(key, value);
      return sorted().size() == before ? earlier : RowSet.UNKNOWN;
    }
    int place = placeOf(key);
    if (place == keys.length) {
      values = Arrays.copyOf(values, Math.max(8, 2 * place));
      keys = Arrays.copyOf(keys, values.length);
    }
    bits |= key.bit();
    byte[] earlier = place == count ? RowSet.UNKNOWN : values[place];
    keys[place] = key;
    values[place] = value;
    count += place == count ? 1 : 0;
    return earlier;
  }

  /** Returns whether a key was written from {@code from} up to but not {@code to}. */
  boolean hasAnyIn(Key from, Key to) {
    if (tree != null) {
      Key first = tree.ceilingKey(from);
      return first != null && first.isBelow(to);
    }
    for (int place = 0; place < count; place++) {
      if (keys[place].isIn(from, to)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a key under a prefix was given a value, or else deleted if that counts. */
  boolean hasUnder(Key prefix, boolean deletionCounts) {
    if (tree != null) {
      for (byte[] value : tree.subMap(prefix, prefix.end()).values()) {
        if (deletionCounts || value != null) {
          return true;
        }
      }
      return false;
    }
    for (int place = 0; place < count; place++) {
      if (keys[place].startsWith(prefix) && (deletionCounts || values[place] != null)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first key with a value that passes a test. It finds none once there is a tree. */
  @Nullable Key firstListed(Predicate<Key> test) {
    for (int place = 0; place < count; place++) {
      if (values[place] != null && test.test(keys[place])) {
        return keys[place];
      }
    }
    return null;
  }

  /** Returns the rows in order, as a view. */
  NavigableMap<Key, byte @Nullable []> sorted() {
    if (tree == null) {
      var all = new TreeMap<Key, byte @Nullable []>();
      forEach(all::put);
      tree = all;
      emptyList();
    }
    return tree;
  }

  void forEach(BiConsumer<Key, byte @Nullable []> action) {
    if (tree != null) {
      tree.forEach(action);
    } else {
      for (int place = 0; place < count; place++) {
        action.accept(keys[place], values[place]);
      }
    }
  }

  void clear() {
    tree = null;
    emptyList();
  }

  private void emptyList() {
    for (; count > 0; count--) {
      keys[count - 1] = Layout.END;
      values[count - 1] = null;
    }
    bits = 0;
  }

  private int placeOf(Key key) {
    int place = (bits & key.bit()) == 0 ? count : 0;
    while (place < count && !keys[place].equals(key)) {
      place++;
    }
    return place;
  }
}
