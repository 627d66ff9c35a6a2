package dev.holdfast.faults.history;

/** What a client told its caller. */
public enum Outcome {
  SUCCEEDED,
  REFUSED,
  NOT_RUN,
  UNKNOWN,
  /** The client threw something else, as it does for a key that it will not send. */
  THREW;

  /** Returns whether the object itself has answered. */
  public boolean isDefinite() {
    return this == SUCCEEDED || this == REFUSED;
  }
}
