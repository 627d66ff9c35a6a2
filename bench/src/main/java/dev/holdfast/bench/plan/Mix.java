package dev.holdfast.bench.plan;

import java.util.SplittableRandom;

/**
 * What a sale's crowd does beside holding one seat. Every figure called a share is a share of the
 * holds that are meant to be granted, so the whole mix grows with their rate.
 *
 * @param losers holds for seats that another buyer has just asked for
 * @param reads reads of all kinds, of which {@code accountReads} is the share that read an account
 * @param doubleClicks the share of all holds, the losers' included, that go to two nodes at once
 * @param abandoned buyers who never confirm their payment, so that their holds expire
 * @param crowd reads a second by people who only look. It does not grow with the buyers' rate.
 */
public record Mix(
    Parties parties,
    double declined,
    double abandoned,
    int holdMillis,
    double losers,
    double releases,
    double doubleClicks,
    double reads,
    double accountReads,
    Customers customers,
    Office office,
    Audience audience,
    Bursts bursts,
    int crowd) {

  /** A share of the buyers want from 2 to {@code largest} seats, evenly, and the rest want one. */
  public record Parties(double share, int largest) {
    double shareOf(int size) {
      return size == 1 ? 1 - share : share / (largest - 1);
    }

    public int draw(SplittableRandom random) {
      return random.nextDouble() < share ? random.nextInt(2, largest + 1) : 1;
    }
  }

  /** A share of the buyers name one of so many accounts, drawn by Zipf's law. */
  public record Customers(double share, int accounts, double zipf) {}

  /** The back office's listings. Their rate does not grow with the buyers'. */
  public record Office(double pagesPerSecond, int smallestPage, int largestPage) {}

  /** How many watchers are replaced each second, and the share that read slowly. */
  public record Audience(double churnPerSecond, double slow) {
    public static final Audience STILL = new Audience(0, 0);
  }

  /**
   * The last second of every period has {@code factor} times the mean rate. The other seconds have
   * less, so that the mean is unchanged.
   */
  public record Bursts(double factor, int periodSeconds) {
    double factorIn(long second) {
      boolean bursting = second % periodSeconds == periodSeconds - 1;
      return bursting ? factor : (periodSeconds - factor) / (periodSeconds - 1);
    }
  }

  /** Returns the same with a crowd of no more than so many reads a second. */
  public Mix withCrowdOfAtMost(int reads) {
    return new Mix(
        parties,
        declined,
        abandoned,
        holdMillis,
        losers,
        releases,
        doubleClicks,
        this.reads,
        accountReads,
        customers,
        office,
        audience,
        bursts,
        Math.min(crowd, reads));
  }

  /** Requests to the show itself, for each granted hold. A double click counts once. */
  public double showRequests() {
    return 1 + losers + releases + reads * (1 - accountReads);
  }
}
