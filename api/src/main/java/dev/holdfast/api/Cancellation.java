package dev.holdfast.api;

/** What came of {@linkplain Context#cancel cancelling} a call. */
public enum Cancellation {
  /** It is cancelled. Every attempt either never left, or was refused with a 4xx status. */
  NO_EFFECT,

  /** It is cancelled, but the service may have acted on it, or may yet. */
  MAY_HAVE_TAKEN_EFFECT,

  /** Nothing was done, because the call has ended, or its answer is being handled or is parked. */
  TOO_LATE
}
