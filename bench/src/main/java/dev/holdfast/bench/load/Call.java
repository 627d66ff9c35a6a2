package dev.holdfast.bench.load;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/** One request on its way, through however many attempts it takes. */
final class Call {
  final Request request;
  final long dueMicros;

  /** False for the requests that prepare a run. */
  final boolean timed;

  /**
   * The newest version of the show, or count of an account's tickets, that the lane had seen before
   * this request existed.
   */
  final long versionBefore;

  /** The other half of a double click. */
  @Nullable Call twin;

  /** A double click's second half. Its answer is timed and checked, but is no second grant. */
  boolean echo;

  /** The final answer, kept only until the twin's can be compared with it. */
  @Nullable String answer;

  /** The line that it was last put in, and when. */
  @Nullable Line line;

  long queuedMicros;

  /** The node of its first attempt, and when that was sent. */
  @Nullable URI firstNode;

  long firstSentMicros;
  int attempts;
  boolean lostConnection;

  Call(Request request, long dueMicros, boolean timed, long versionBefore) {
    this.request = request;
    this.dueMicros = dueMicros;
    this.timed = timed;
    this.versionBefore = versionBefore;
  }
}
