package dev.holdfast.runtime.object.turn;

/** Whether a message makes messages multiply, which refusing requests would never slow. */
public enum Growth {
  /** It is the first that its turn sends. */
  NONE,
  /** Its turn has already sent another. */
  FAN_OUT,
  /** The same, in the turn of a message, and all three go from the object to itself. */
  OWN_LOOP
}
