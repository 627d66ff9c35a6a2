package dev.holdfast.runtime.state;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an object has lately written or read, which includes every write that the store may not have
 * yet. It outlives the object's instance: without it, a rebuilt show would read a stale store and
 * sell a seat twice.
 *
 * <p>Keys are forgotten a generation at a time. Forgetting them one by one meant a second and a
 * third look at each, long after it had left the processor's cache.
 */
final class Overlay {
  private final ArrayDeque<Version[]> unfolded = new ArrayDeque<>(2);
  private long foldedEntries;

  private VersionTable young = new VersionTable();
  private VersionTable old = new VersionTable();

  /** Once the store has this many of the object's entries, it has all that is in the old table. */
  private long oldEntries;

  @Nullable Version get(Key key) {
    Version version = young.get(key);
    return version != null ? version : old.get(key);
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
    if (oldEntries > foldedEntries) {
      return;
    }
    if (old.usedBytes() > bytesMax) {
      old = new VersionTable();
    }
    if (young.usedBytes() > bytesMax / 2) {
      VersionTable emptied = old.weightBytes() > 2 * bytesMax ? new VersionTable() : old.cleared();
      old = young;
      oldEntries = foldedEntries + unfolded.size();
      young = emptied;
    }
  }

  long weightBytes() {
    return young.weightBytes() + old.weightBytes();
  }
}
