package dev.holdfast.runtime.call;

/** Whether any of the calls that an object made by some time is in doubt. */
public enum Verdict {
  CLEAR,
  /** This can change only in one of the object's own turns. */
  IN_DOUBT,
  /** Too many objects have calls in doubt to tell them apart. Ask again later. */
  UNKNOWN
}
