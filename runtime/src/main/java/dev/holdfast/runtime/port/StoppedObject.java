package dev.holdfast.runtime.port;

/**
 * An object that is handling no events, or no writes.
 *
 * @param event the name of the event that is to blame, or what a waiting object needs, or empty
 * @param nanos for how long this owner has known it to be so
 */
public record StoppedObject(ObjectAddress object, Cause cause, String event, long nanos) {
  /** The worst first. */
  public enum Cause {
    /** Its owners kept dying while they ran the event. */
    QUARANTINED,
    /**
     * It was stopped until it is resumed: by an operator, or by its owner for a loop of messages.
     */
    SUSPENDED,
    /** Its owner has stopped it for being stuck, and will resume it within seconds. */
    BRIEFLY_SUSPENDED,
    /** The event's handler blocks or spins. */
    STUCK,
    /** Its undelivered messages have filled its shard's backlog, so its writes are refused. */
    BACKLOGGED,
    /** Some of its events need another jar, since this one does not know all that they meet. */
    WAITING
  }
}
