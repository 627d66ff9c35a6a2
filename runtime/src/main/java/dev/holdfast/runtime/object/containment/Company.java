package dev.holdfast.runtime.object.containment;

/** What else an accused turn runs beside, and so what it proves if the heap runs out meanwhile. */
enum Company {
  /** It is no trial, and anything may be running. */
  ANY,
  /** It is the node's only trial. Nothing else can lead to quarantine. */
  ALONE,
  /** It is one of several trials, or another turn has allocated much beside it. */
  OTHER_TRIALS,
  /** It is a trial that has taken so long that the next was started beside it. */
  OUTLASTED
}
