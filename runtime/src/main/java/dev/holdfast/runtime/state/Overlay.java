package dev.holdfast.runtime.state;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an object has lately written or read, which includes every write that the store may not have
 * yet. It outlives the object's instance: without it, a rebuilt show would read a stale store and
 * sell a seat twice.
 *
 * <p>Keys are forgotten a generation at a time. Forgetting them one by one meant a second and a
 * third look at each, long after it had left the processor's cache, and was the dearest part of a
 * hot object's turn.
 */
final class Overlay {
  private final ArrayDeque<Version[]> unfolded = new ArrayDeque<>(2);
  private long foldedEntries;
  private Generation young = new Generation(0);
  private Generation old = young;

  private static final class Generation {
    final Map<Key, Version> versions;
    long weightBytes;

    /** How many entries the object had made when this was last written to. */
    long entries;

    Generation(int expectedKeys) {
      versions = HashMap.newHashMap(expectedKeys);
    }

    void put(Version version) {
      Version replaced = versions.put(version.key(), version);
      weightBytes += version.weightBytes() - (replaced == null ? 0 : replaced.weightBytes());
    }
  }

  @Nullable Version get(Key key) {
    Version version = young.versions.get(key);
    return version != null || old == young ? version : old.versions.get(key);
  }

  /** The writes that the store may lack, oldest first. */
  Stream<Version> unfolded() {
    return unfolded.stream().flatMap(Arrays::stream);
  }

  /** Adds the writes of the object's next log entry. */
  void add(Version[] entry) {
    unfolded.add(entry);
    for (Version version : entry) {
      young.put(version);
    }
    young.entries = foldedEntries + unfolded.size();
  }

  /** Keeps what the store has just said of a key that is not here. */
  void cache(Version stored) {
    young.put(stored);
  }

  /** Notes that the store has the first {@code count} entries ever added. */
  void foldedThrough(long count) {
    for (; foldedEntries < count; foldedEntries++) {
      unfolded.remove();
    }
  }

  /** Comes down to about {@code bytesMax}, as far as the store has what would be forgotten. */
  void trimTo(long bytesMax) {
    if (young.weightBytes > bytesMax / 2 && (old == young || old.entries <= foldedEntries)) {
      old = young;
      young = new Generation(old.weightBytes > bytesMax ? 0 : old.versions.size());
    }
    if (old != young && old.weightBytes > bytesMax && old.entries <= foldedEntries) {
      old = young;
    }
  }

  long weightBytes() {
    return young.weightBytes + (old == young ? 0 : old.weightBytes);
  }
}
