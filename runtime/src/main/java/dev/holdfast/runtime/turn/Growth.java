package dev.holdfast.runtime.turn;

/** Whether a message makes messages multiply, which refusing requests would never slow. */
public enum Growth {
  /** Its turn handles no message, or this is the first that it sends in that one's place. */
  NONE,
  /** Its turn handles a message, and has already sent another in its place. */
  FAN_OUT,
  /** The same, and all three go from the object to itself. */
  OWN_LOOP
}
