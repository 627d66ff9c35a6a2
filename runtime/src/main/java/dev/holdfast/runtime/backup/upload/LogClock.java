package dev.holdfast.runtime.backup.upload;

import dev.holdfast.runtime.port.Clock;
import java.util.concurrent.TimeUnit;

/**
 * The time by which a node dates its entries. It never goes back, and is never behind a time that
 * the node has heard of. So an effect is never dated before its cause, whatever the wall clocks
 * say. It follows the wall clock only on a node that uploads. For the loop only.
 */
final class LogClock {
  private static final long STEP_MILLIS_MAX = 5_000;

  /** Time cannot be taken back, so a step forward must outlast the peers' correcting it. */
  private static final long STEP_DOUBTED_NANOS = 10_000_000_000L;

  private final Clock clock;
  private long millis;
  private boolean followsWall;
  private long wallLeadMillis;
  private long believedAtNanos;

  LogClock(Clock clock) {
    this.clock = clock;
  }

  void followWall() {
    followsWall = true;
    believedAtNanos = clock.nanos();
    wallLeadMillis = clock.clusterMillis() - TimeUnit.NANOSECONDS.toMillis(believedAtNanos);
  }

  /** It is 0 in a cluster that has never been backed up continuously. */
  long now() {
    if (followsWall) {
      millis = Math.max(millis, wallMillis());
    }
    return millis;
  }

  /** Returns a time that no entry so far is dated after, without reading any clock. */
  long last() {
    return millis;
  }

  void hear(long theirs) {
    millis = Math.max(millis, theirs);
  }

  /** Returns the present moment, after which all later entries will be dated. */
  long cut() {
    long moment = now();
    millis = moment + 1;
    return moment;
  }

  long wallMillis() {
    long nanos = clock.nanos();
    long steadyMillis = TimeUnit.NANOSECONDS.toMillis(nanos);
    long leadMillis = clock.clusterMillis() - steadyMillis;
    if (leadMillis - wallLeadMillis <= STEP_MILLIS_MAX
        || nanos - believedAtNanos > STEP_DOUBTED_NANOS) {
      wallLeadMillis = leadMillis;
      believedAtNanos = nanos;
    }
    return steadyMillis + wallLeadMillis;
  }
}
