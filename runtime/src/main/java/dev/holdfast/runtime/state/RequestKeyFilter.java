package dev.holdfast.runtime.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Lets a busy object tell from memory that a request key is new. Asking the store was a quarter of
 * a hot object's time.
 *
 * <p>The object adds each key that it writes from the moment this is made. Another worker reads the
 * keys from before, of which a new owner may inherit millions, and until it is done this says
 * nothing. If they are too many, it lets go of them and never says anything.
 */
final class RequestKeyFilter {
  private static final int KEYS_PER_TASK = 4096;

  private final ObjectStore store;
  private final Executor workers;
  private final KeyHash hash;
  private final List<Key> prefixes;
  private final KeyFilter written = new KeyFilter();

  private final ArrayDeque<Key> unreadPrefixes; // One task at a time uses it.

  /** Null until all of those keys have been read. */
  private volatile @Nullable KeyFilter inherited;

  private volatile long inheritedBytes;
  private volatile boolean overflowed;

  /**
   * @param prefixes under which lie all the keys that the object has, and may yet look for
   */
  RequestKeyFilter(ObjectStore store, Executor workers, KeyHash hash, List<Key> prefixes) {
    this.hash = hash;
    this.store = store;
    this.workers = workers;
    this.prefixes = prefixes;
    unreadPrefixes = new ArrayDeque<>(prefixes);
    readSoon(unreadPrefixes.element(), new KeyFilter());
  }

  /** Notes a key that the store may not have had when this was made. */
  void add(Key key) {
    if (!overflowed) {
      written.add(hashOf(key));
    }
  }

  boolean rulesOut(Key key) {
    long hashed = hashOf(key);
    KeyFilter older = inherited;
    return older != null && !written.mayHave(hashed) && !older.mayHave(hashed);
  }

  /** Returns whether it is full, and a new one would do better, since keys have expired. */
  boolean isSpent(List<Key> livePrefixes) {
    return (overflowed || written.isFull()) && !livePrefixes.equals(prefixes);
  }

  long weightBytes() {
    return written.weightBytes() + inheritedBytes;
  }

  /**
   * It leaves the generation out, so that the looks in both generations share their cache misses.
   */
  private long hashOf(Key key) {
    return hash.of(key.bytes(), 1 + Key.numberLength(key.bytes()[1]));
  }

  private void readSoon(Key from, KeyFilter into) {
    workers.execute(() -> read(from, into));
  }

  private void read(Key from, KeyFilter into) {
    var keys = new ArrayList<Key>();
    store.scan(
        from,
        unreadPrefixes.element().end(),
        (key, _) -> keys.add(key) && keys.size() < KEYS_PER_TASK);
    keys.forEach(key -> into.add(hashOf(key)));
    if (into.isFull()) {
      inheritedBytes = 0;
      overflowed = true;
      return;
    }
    inheritedBytes = into.weightBytes();
    if (keys.size() == KEYS_PER_TASK) {
      readSoon(keys.getLast().successor(), into);
      return;
    }
    unreadPrefixes.remove();
    if (unreadPrefixes.isEmpty()) {
      inherited = into;
    } else {
      readSoon(unreadPrefixes.element(), into);
    }
  }
}
