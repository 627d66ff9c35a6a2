package dev.holdfast.api;

/** A stored number that starts at 0. */
public interface Counter {
  /** Returns the number. */
  long get();

  /**
   * Adds {@code amount}, which may be negative, and returns the result.
   *
   * @throws ArithmeticException on overflow
   */
  long add(long amount);

  /** Adds 1 and returns the result. */
  default long next() {
    return add(1);
  }
}
