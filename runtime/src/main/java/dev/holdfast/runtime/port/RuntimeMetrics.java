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
    /** A turn that wrote nothing. */
    READ_TURNS,
    /** A turn of either sort that ran the application's code, or failed. */
    APPLICATION_TURNS,
    /** A read answered from this node's copy of a view, without a turn. */
    VIEW_READS,
    /** A turn whose handler threw. */
    FAILED_TURNS,
    /** A request answered from its idempotency key. */
    REPLAYED_REQUESTS,
    /** A request refused before its turn. */
    OVERLOADED_REQUESTS,
    /** A request that found no owner to answer it in time. */
    UNAVAILABLE_REQUESTS,
    /** A request that has had to wait for a credit, at the node where it came in. */
    QUEUED_REQUESTS,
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
    DUE_TIMERS
  }

  /** A part of a request's wait, as the node sees it that forwards it. */
  enum Leg {
    /** Until its last attempt left: in line for a credit, or for an owner to be found. */
    UNSENT,
    /** From then until its outcome came, straight from the owner. */
    DIRECT,
    /** The same, if the outcome came through a gatherer. */
    GATHERED
  }

  /** One more of something has happened. */
  default void count(Count what) {}

  /** Something has happened so many more times. */
  default void count(Count what, int times) {
    for (int i = 0; i < times; i++) {
      count(what);
    }
  }

  /** A client of this node was answered with 429. */
  default void refused(Refusal reason) {
    count(Count.OVERLOADED_REQUESTS);
  }

  /** A turn's outputs were released, this long after the turn ended. */
  default void gateWait(long nanos) {}

  /** A request that another node answered took this long for one leg. */
  default void forwardWait(Leg leg, long nanos) {}

  /** A turn began, this long after its event entered the mailbox. */
  default void queueWait(long nanos) {}
}
