package dev.holdfast.runtime.state;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Tells from memory that a key, of which its table has no row, is not in the store either. Asking
 * the store about new request keys was a quarter of a hot object's time.
 *
 * <p>The table adds each key that it evicts from the moment this is made. Another worker reads the
 * keys from before, of which a new owner may inherit millions, and until it is done this says
 * nothing. Each page of them must be earned by misses, so a few misses never scan a huge map.
 */
final class TableFilter {
  private static final int KEYS_PER_PAGE = 4096;
  private static final int MISSES_PER_PAGE = 64;

  private final KeyHash hash;
  private final Key end;
  private volatile KeyFilter evicted = new KeyFilter();
  private int missesUntilPage;

  /** Only the worker that reads a page uses these two while {@link #reading}. */
  private KeyFilter inherited = new KeyFilter();

  private @Nullable Key unread;

  private volatile boolean givenUp;
  private volatile boolean reading;
  private volatile long inheritedBytes;

  /**
   * @param unread the least key that the store may have and the table lacks, or null for none
   */
  TableFilter(KeyHash hash, @Nullable Key unread, Key end) {
    this.end = end;
    this.hash = hash;
    this.unread = unread;
  }

  void add(Key key) {
    add(hash.of(key));
  }

  /** Once the inherited keys are read, later ones join them, since two filters take more room. */
  void add(long hashed) {
    if (!givenUp) {
      (isComplete() ? inherited : evicted).add(hashed);
    }
  }

  boolean rulesOut(long hashed) {
    return !givenUp && isComplete() && !evicted.mayHave(hashed) && !inherited.mayHave(hashed);
  }

  /** Loads what {@link #rulesOut} would for keys with these hashes. */
  void prefetch(long[] hashes) {
    if (!givenUp && isComplete()) {
      evicted.prefetch(hashes);
      inherited.prefetch(hashes);
    }
  }

  /** Counts a miss in the store. */
  void onMiss() {
    missesUntilPage = Math.max(0, missesUntilPage - 1);
  }

  /** Has another page read if that is earned. A handler's stack might overflow in the executor. */
  void beforeTurn(ObjectStore store, Executor workers) {
    if (missesUntilPage == 0 && !givenUp && !reading && unread != null) {
      Key from = unread;
      KeyFilter into = inherited;
      missesUntilPage = MISSES_PER_PAGE;
      reading = true;
      workers.execute(() -> readPage(store, from, into));
    }
  }

  /** Lets go of all the keys, and never rules out another. */
  void giveUp() {
    givenUp = true;
    evicted = new KeyFilter();
    inherited = evicted;
  }

  long weightBytes() {
    return givenUp
        ? 0
        : evicted.weightBytes() + (isComplete() ? inherited.weightBytes() : inheritedBytes);
  }

  private boolean isComplete() {
    return !reading && unread == null;
  }

  private void readPage(ObjectStore store, Key from, KeyFilter into) {
    var page = new Rows(KEYS_PER_PAGE);
    try {
      store.scan(from, end, page::add);
    } catch (ObjectState.Fenced _) {
      return;
    }
    page.list().forEach(row -> into.add(hash.of(row.getKey())));
    if (into.isFull()) {
      giveUp();
      return;
    }
    inheritedBytes = into.weightBytes();
    unread = page.isFull() ? page.list().getLast().getKey().successor() : null;
    reading = false;
  }
}
