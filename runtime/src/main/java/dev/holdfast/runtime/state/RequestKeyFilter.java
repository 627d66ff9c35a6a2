package dev.holdfast.runtime.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Lets a busy object tell from memory that a request key is new. Asking the store was a quarter of
 * a hot object's time.
 *
 * <p>The object adds each key that it writes from the moment this is made. Another worker reads the
 * keys from before, of which a new owner may inherit millions, and until it is done this says
 * nothing.
 */
final class RequestKeyFilter {
  private static final int KEYS_PER_TASK = 4096;

  private final ShardStore store;
  private final Executor workers;
  private final KeyHash hash;
  private final List<Key> prefixes;
  private final KeyFilter written = new KeyFilter();

  // One task at a time uses these, and the object only once the last has set the flag.
  private final KeyFilter stored = new KeyFilter();
  private final ArrayDeque<Key> unreadPrefixes;

  private volatile boolean complete;
  private volatile boolean overflowed;

  /**
   * @param prefixes under which lie all the keys that the object has, and may yet look for
   */
  RequestKeyFilter(ShardStore store, Executor workers, KeyHash hash, List<Key> prefixes) {
    this.hash = hash;
    this.store = store;
    this.workers = workers;
    this.prefixes = prefixes;
    unreadPrefixes = new ArrayDeque<>(prefixes);
    readSoon(unreadPrefixes.element());
  }

  /** Notes a key that the store may not have had when this was made. */
  void add(Key key) {
    written.add(hash.of(key));
  }

  boolean rulesOut(Key key) {
    long hashed = hash.of(key);
    return complete && !written.mayHave(hashed) && !stored.mayHave(hashed);
  }

  /** Returns whether it is full, and a new one would do better, since keys have expired. */
  boolean isSpent(List<Key> livePrefixes) {
    return (overflowed || written.isFull()) && !livePrefixes.equals(prefixes);
  }

  long weightBytes() {
    return written.weightBytes() + (complete ? stored.weightBytes() : 0);
  }

  private void readSoon(Key from) {
    workers.execute(() -> read(from));
  }

  private void read(Key from) {
    var keys = new ArrayList<Key>();
    store.scan(
        from,
        unreadPrefixes.element().end(),
        (key, _) -> keys.add(key) && keys.size() < KEYS_PER_TASK);
    keys.forEach(key -> stored.add(hash.of(key)));
    if (stored.isFull()) {
      overflowed = true;
      return;
    }
    if (keys.size() == KEYS_PER_TASK) {
      readSoon(keys.getLast().successor());
      return;
    }
    unreadPrefixes.remove();
    if (unreadPrefixes.isEmpty()) {
      complete = true;
    } else {
      readSoon(unreadPrefixes.element());
    }
  }
}
