package dev.holdfast.runtime.index;

import dev.holdfast.runtime.state.Key;

/**
 * Leaves out of one page the rows that would only go to an {@link Overflow}. A page has to wait for
 * a worker, so a backlog that was passed one plain page at a time could take very long to pass.
 */
public interface Sieve {
  /** Leaves nothing out. */
  Sieve NONE = (_, _) -> true;

  /** On a worker, in the order of the keys: returns whether a row belongs in the page. */
  boolean keeps(Key key, byte[] value);

  /**
   * On the loop, if the page is used, and before its rows are loaded. It must {@linkplain
   * PagedIndex#leaveOnDisk give an overflow} to all that it left out.
   */
  default void onPassed() {}
}
