package dev.holdfast.replication.upkeep;

/**
 * The rate of turns that an owner reports for one shard: a peak that decays slowly. Each move
 * stalls a shard's buyers, so a lull must not bring back the neighbours that the next rush would
 * send away again, and a single busy round must not send them away at all.
 */
final class PeakRate {
  /** The peak halves in about 70 rounds. */
  private static final double DECAY_PER_ROUND = 0.99;

  private long lastTurns;
  private double lastRate;
  private double peak;

  PeakRate(long turns) {
    lastTurns = turns;
  }

  /** Takes the count of turns at the end of a round, and returns the turns a second to report. */
  long update(long turns, long roundNanos) {
    double rate = (turns - lastTurns) * 1e9 / roundNanos;
    peak = Math.max(DECAY_PER_ROUND * peak, Math.min(rate, lastRate));
    lastTurns = turns;
    lastRate = rate;
    return (long) peak;
  }
}
