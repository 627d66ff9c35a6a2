package dev.holdfast.bench.record;

import dev.holdfast.bench.plan.Hashes;
import dev.holdfast.bench.wire.HoldState;

/**
 * Sums up a long answer in one number, so that it can be checked afterwards without being kept.
 * Each method adds one record to the digest of those before it.
 */
public final class Digests {
  private Digests() {}

  public static long withHold(
      long digest,
      long hold,
      long buyer,
      long seats,
      HoldState state,
      long heldAt,
      long paidAt,
      long endedAt) {
    return Hashes.chain(digest, hold, buyer, seats, state.ordinal(), heldAt, paidAt, endedAt);
  }

  public static long withTicket(long digest, int show, long hold, long paidAt) {
    return Hashes.chain(digest, show, hold, paidAt);
  }
}
