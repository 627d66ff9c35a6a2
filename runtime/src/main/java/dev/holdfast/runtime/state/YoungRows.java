package dev.holdfast.runtime.state;

/**
 * Timers whose rows go to the {@linkplain ObjectState#log log} alone, while their lane keeps track
 * of them. The store has such rows, and the object's tables must never learn of them there, since
 * they would not hear of their deletion.
 */
public interface YoungRows {
  /** There are none. */
  YoungRows EMPTY =
      new YoungRows() {
        @Override
        public boolean hides(Key key) {
          return false;
        }

        @Override
        public boolean hasTimers() {
          return false;
        }

        @Override
        public long weightBytes() {
          return 0;
        }
      };

  /** Returns whether the tables must take the store to have no row of this key. */
  boolean hides(Key key);

  /** Returns whether any is set, as of the present turn's writes. */
  boolean hasTimers();

  /** Returns how much memory this holds. */
  long weightBytes();

  /** Returns the position of the record that was added last, or 0. */
  default long newest() {
    return 0;
  }

  /** Loads the records at these positions, which are about to be read. */
  default void prefetch(long[] records) {}
}
