package dev.holdfast.runtime.port;

import java.util.Locale;

/** Why a request or a message was turned away before it ran. Sent by position. */
public enum Refusal {
  /** Its object is stuck in a turn, or its queue would take half of a deadline. */
  OVERLOADED,
  /** Its object holds its whole share of the node's memory. */
  OBJECT_FULL,
  /** The node has no more memory or sockets for it, or for its shard. */
  NODE_FULL,
  /** Too much of its shard's log awaits a majority or the store. */
  LOG_FULL,
  /** It might add to a full outbox or disk. Reads are still answered. */
  BACKLOGGED,
  /** Its handler's running turns hold their whole share of the node's threads or memory. */
  NO_THREAD,
  /** It was waiting for an object that was stopped, and must not pass the parked events. */
  STOPPED,
  /** Its sender had ceased to wait for it. */
  CANCELLED,
  /** It has waited too long for a credit, at the node that took it in. */
  THROTTLED,
  /** The link from the owner to the node that took it in has no room for the answer. */
  LINK_FULL,
  /** The application's authenticator is not keeping up. */
  AUTHENTICATOR_BUSY;

  /** Returns the name that answers and metrics give it. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
