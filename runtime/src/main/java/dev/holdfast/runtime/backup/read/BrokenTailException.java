package dev.holdfast.runtime.backup.read;

import java.io.IOException;

/** The entries that follow a cursor are not in the backup, and never will be. */
public final class BrokenTailException extends IOException {
  private final long millis;

  /** {@code why} is for an operator. */
  public BrokenTailException(String why) {
    this(why, 0);
  }

  BrokenTailException(String why, long millis) {
    super(why);
    this.millis = millis;
  }

  /** Returns a moment that lies before the break, or 0. */
  public long millis() {
    return millis;
  }
}
