package dev.holdfast.runtime.state;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Tells from memory that a key, of which its table has no row, is not in the store either. Asking
 * the store about new request keys was a quarter of a hot object's time.
 *
 * <p>The table adds each key that it evicts from the moment this is made. Other workers read the
 * keys from before ({@link InheritedKeys}), of which a new owner may inherit millions. This says
 * nothing of a key that they have yet to come to.
 */
final class TableFilter {
  private final KeyHash hash;
  private final InheritedKeys unread;
  private KeyFilter evicted = new KeyFilter();
  private KeyFilter inherited = new KeyFilter();
  private boolean givenUp;

  /**
   * @param unread the least key that the store may have and the table lacks, or null for none
   */
  TableFilter(KeyHash hash, @Nullable Key unread, Key end) {
    this.hash = hash;
    this.unread = new InheritedKeys(hash, unread, end);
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

  boolean rulesOut(Key key, long hashed) {
    if (givenUp || unread.mayInclude(key) || evicted.mayHave(hashed) || inherited.mayHave(hashed)) {
      return false;
    }
    unread.onMiss(); // Or the reading would slow down as it got on.
    return true;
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
    unread.onMiss();
  }

  /** Has another page read if that is earned. A handler's stack might overflow in the executor. */
  void beforeTurn(ObjectStore store, Executor workers) {
    if (!isComplete() && !givenUp) {
      unread.advance(store, workers, inherited::add);
      if (inherited.isFull()) {
        giveUp();
      }
    }
  }

  /** Lets go of all the keys, and never rules out another. */
  void giveUp() {
    givenUp = true;
    unread.giveUp();
    evicted = new KeyFilter();
    inherited = evicted;
  }

  long weightBytes() {
    return givenUp ? 0 : evicted.weightBytes() + inherited.weightBytes() + unread.weightBytes();
  }

  private boolean isComplete() {
    return unread.areRead();
  }
}
