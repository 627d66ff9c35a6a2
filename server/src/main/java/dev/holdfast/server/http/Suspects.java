package dev.holdfast.server.http;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Counts the calls of the authenticator that have held up others, by where they came from. */
final class Suspects {
  private static final int KEPT_MAX = 4096;

  /** By peer and by {@link Source}, the latest last. */
  private final SequencedMap<Object, Integer> counts = new LinkedHashMap<>();

  void add(Source source) {
    count(source.peer());
    count(source);
  }

  /** The lowest goes first. A peer can forge its clients, so they only decide between equals. */
  long rankOf(Source source) {
    return (long) counts.getOrDefault(source.peer(), 0) << Integer.SIZE
        | counts.getOrDefault(source, 0);
  }

  void clear() {
    counts.clear();
  }

  private void count(Object suspect) {
    counts.putLast(suspect, counts.getOrDefault(suspect, 0) + 1);
    if (counts.size() > KEPT_MAX) {
      counts.pollFirstEntry();
    }
  }
}
