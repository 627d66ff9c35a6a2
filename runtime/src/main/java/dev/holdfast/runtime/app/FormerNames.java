package dev.holdfast.runtime.app;

import java.util.List;

/** What is known of the names that a type of object once declared. Any thread may ask. */
public interface FormerNames {
  /** Returns whether the running jar has given up a name for good. */
  boolean isRetired(String name);

  /** Returns the names that the running jar says have moved to {@code name}. */
  List<String> movedTo(String name);

  /**
   * Returns whether the check at start has seen a name, and so makes each new jar account for it. A
   * feed's name ends in {@code StateNames.FEED_MARK} here.
   */
  boolean isChecked(String name);
}
