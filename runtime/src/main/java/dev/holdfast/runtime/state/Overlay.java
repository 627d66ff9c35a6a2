package dev.holdfast.runtime.state;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An object's writes that the store may not have yet. It outlives the object's instance: without
 * it, a rebuilt show would read a stale store and sell a seat twice.
 */
final class Overlay {
  private final Map<Key, Version> newest = new HashMap<>();
  private final ArrayDeque<Version[]> entries = new ArrayDeque<>();
  private long foldedEntries;
  private long weightBytes;

  @Nullable Version get(Key key) {
    return newest.get(key);
  }

  Collection<Version> versions() {
    return newest.values();
  }

  /** Adds the writes of the object's next log entry. */
  void add(Version[] entry) {
    entries.add(entry);
    for (Version version : entry) {
      newest.put(version.key(), version);
      weightBytes += version.weightBytes();
    }
  }

  /** Forgets the first {@code count} entries ever added, passing on what is still current. */
  void foldThrough(long count, Consumer<Version> current) {
    for (; foldedEntries < count; foldedEntries++) {
      for (Version version : entries.remove()) {
        weightBytes -= version.weightBytes();
        if (newest.get(version.key()) == version) {
          newest.remove(version.key());
          current.accept(version);
        }
      }
    }
  }

  long weightBytes() {
    return weightBytes;
  }
}
