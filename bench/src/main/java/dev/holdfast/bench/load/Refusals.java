package dev.holdfast.bench.load;

/** What a buyer does with a 429 or a 503. */
public enum Refusals {
  /** The buyer tries again. */
  RETRY,
  /** A 429 to a first attempt is the request's answer, and anything else is tried again. */
  COUNT,
  /** The buyer goes away, though an earlier attempt, or one that got 503, may take effect. */
  LEAVE;

  boolean isFinal(int status, int attempts) {
    return switch (this) {
      case RETRY -> false;
      case COUNT -> status == 429 && attempts == 1;
      case LEAVE -> status == 429 || status == 503;
    };
  }
}
