package dev.holdfast.runtime.state;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The range deletions that the store may lack. It is not asked about their keys, since it may still
 * have the deleted rows. Whatever has been written there since is newer, and so still in memory.
 */
final class PendingClears {
  /** Each prefix with the stamp of its latest deletion, the oldest first. */
  private final SequencedMap<Key, Long> stamps = new LinkedHashMap<>();

  private KeyRangeSet ranges = new KeyRangeSet();

  void add(Key prefix, long stamp) {
    stamps.putLast(prefix, stamp);
    ranges.add(prefix, prefix.end());
  }

  /** Forgets those that the store has, and returns whether any is left. */
  boolean advance(long applied) {
    if (stamps.firstEntry().getValue() < applied) {
      stamps.values().removeIf(stamp -> stamp < applied);
      ranges = new KeyRangeSet();
      stamps.keySet().forEach(prefix -> ranges.add(prefix, prefix.end()));
    }
    return !stamps.isEmpty();
  }

  KeyRangeSet ranges() {
    return ranges;
  }
}
