package dev.holdfast.bench.load;

/** One request on its way, through however many attempts it takes. */
final class Call {
  final Request request;
  final long dueMicros;

  /** False for the requests that prepare a run. */
  final boolean timed;

  /** The newest version of the show that the lane had seen before this request existed. */
  final long versionBefore;

  int attempts;
  boolean lostConnection;

  Call(Request request, long dueMicros, boolean timed, long versionBefore) {
    this.request = request;
    this.dueMicros = dueMicros;
    this.timed = timed;
    this.versionBefore = versionBefore;
  }
}
