package dev.holdfast.runtime.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.BiPredicate;

/** A set of keys that is made of a few ranges. Each change replaces one array, whole. */
final class KeyRangeSet {
  private static final int BOUND_BYTES = 48;

  /** In order: where a range begins, where it has ended, where the next begins, and so on. */
  private Key[] bounds = {};

  private long weightBytes;

  long weightBytes() {
    return weightBytes;
  }

  int count() {
    return bounds.length / 2;
  }

  boolean contains(Key key) {
    return boundsThrough(key) % 2 == 1;
  }

  /** Returns whether a range begins at this key, or has just ended. */
  boolean isBound(Key key) {
    return Arrays.binarySearch(bounds, key) >= 0;
  }

  boolean containsAll(Key from, Key to) {
    int passed = boundsThrough(from);
    return passed % 2 == 1 && !bounds[passed].isBelow(to);
  }

  /** Returns where the range, or the gap, that a key lies in has ended. */
  Key nextBound(Key key) {
    int passed = boundsThrough(key);
    return passed == bounds.length ? Layout.END : bounds[passed];
  }

  void add(Key from, Key to) {
    set(from, to, true);
  }

  void remove(Key from, Key to) {
    set(from, to, false);
  }

  void removeIf(BiPredicate<Key, Key> test) {
    var kept = new ArrayList<Key>();
    for (int i = 0; i < bounds.length; i += 2) {
      if (!test.test(bounds[i], bounds[i + 1])) {
        kept.add(bounds[i]);
        kept.add(bounds[i + 1]);
      }
    }
    Key[] fewer = kept.toArray(Key[]::new);
    weightBytes = weightOf(fewer, 0, fewer.length);
    bounds = fewer;
  }

  private void set(Key from, Key to, boolean contained) {
    int found = Arrays.binarySearch(bounds, from);
    int before = found < 0 ? ~found : found;
    int passed = boundsThrough(to);
    boolean needsFrom = (before % 2 == 1) != contained;
    boolean needsTo = (passed % 2 == 1) != contained;
    int after = bounds.length - passed;
    Key[] changed = Arrays.copyOf(bounds, before + (needsFrom ? 1 : 0) + (needsTo ? 1 : 0) + after);
    if (needsFrom) {
      changed[before] = from;
    }
    if (needsTo) {
      changed[changed.length - after - 1] = to;
    }
    System.arraycopy(bounds, passed, changed, changed.length - after, after);
    weightBytes +=
        weightOf(changed, before, changed.length - after) - weightOf(bounds, before, passed);
    bounds = changed;
  }

  private static long weightOf(Key[] keys, int from, int to) {
    long bytes = 0;
    for (int i = from; i < to; i++) {
      bytes += BOUND_BYTES + keys[i].length();
    }
    return bytes;
  }

  private int boundsThrough(Key key) {
    int found = Arrays.binarySearch(bounds, key);
    return found < 0 ? ~found : found + 1;
  }
}
