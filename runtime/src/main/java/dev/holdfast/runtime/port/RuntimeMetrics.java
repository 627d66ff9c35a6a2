package dev.holdfast.runtime.port;

/**
 * Hears what the runtime does. Every method is called on the loop, some for each turn, so they must
 * be cheap.
 */
public interface RuntimeMetrics {
  /** Hears nothing. */
  RuntimeMetrics NONE = new RuntimeMetrics() {};

  /** What is counted. */
  enum Count {
    /** A turn that wrote. */
    WRITE_TURNS,
    /** A turn that did not. */
    READ_TURNS,
    /** A turn whose handler threw. */
    FAILED_TURNS,
    /** A request answered from its idempotency key. */
    REPLAYED_REQUESTS,

    /** A request that found no owner to answer it in time. */
    UNAVAILABLE_REQUESTS,
    /** A request sent to another node. */
    FORWARDED_REQUESTS,
    /** A request sent again, since its outcome was unknown. */
    RESENT_REQUESTS,
    /** An object brought into memory. */
    LOADED_OBJECTS,
    /** An attempt at an outside call. */
    CALL_ATTEMPTS,
    /** An attempt that will have to be made again. */
    FAILED_CALL_ATTEMPTS,
    /** A message sent towards its receiver, for the first time or again. */
    SENT_MESSAGES,
    /** A timer handed to its object. */
    DUE_TIMERS,
    /** A batch that the loop has sealed, because the turn after it was slow. */
    OVERDUE_BATCHES,
    /** A call or a message read from the store, where an earlier owner or a full window left it. */
    PAGED_ROWS,
    /** A call or a message put out of memory for a while, because it was stuck. */
    ROWS_SET_ASIDE,
    /** A search of the store for objects whose calls or messages found no room in an outbox. */
    REPEATED_SWEEPS,
    /**
     * A read of a shard's alarms that found more than fit in memory, so that another must follow.
     */
    PARTIAL_ALARM_READS
  }

  /** One more of something has happened. */
  default void count(Count what) {
    count(what, 1);
  }

  /** Something has happened some more times, which may be none. */
  default void count(Count what, int times) {}

  /** A batch of turns has passed its gate, this long after the first of them ended. */
  default void gateWait(long nanos, int turns) {}

  /** A batch of turns has run, whose events had waited at most this long in the mailbox. */
  default void queueWait(long nanos, int turns) {}
}
