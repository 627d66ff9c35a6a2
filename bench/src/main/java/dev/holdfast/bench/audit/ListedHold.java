package dev.holdfast.bench.audit;

import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.wire.HoldState;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A hold as the show lists it in the end, and what the audit has met that speaks of it. */
final class ListedHold {
  final long id;
  final long buyer;
  final long seats;
  final HoldState state;
  final long heldAt;

  /** 0 if it never happened, and likewise {@link #endedAt}. */
  final long paidAt;

  final long endedAt;

  boolean granted;
  boolean releaseSent;
  long chargeKey;
  long refundKey;

  /** When its charge first came, if that may have been after its time, or else 0. */
  long lateChargeMicros;

  /** The attempts at its charge, in the order in which they came. */
  List<Fact.Attempt> attempts = List.of();

  ListedHold(
      long id, long buyer, long seats, HoldState state, long heldAt, long paidAt, long endedAt) {
    this.id = id;
    this.buyer = buyer;
    this.seats = seats;
    this.state = state;
    this.heldAt = heldAt;
    this.paidAt = paidAt;
    this.endedAt = endedAt;
  }

  void add(Fact.Attempt attempt) {
    attempts =
        attempts.isEmpty()
            ? List.of(attempt)
            : Stream.concat(attempts.stream(), Stream.of(attempt))
                .sorted(Comparator.comparingLong(Fact.Attempt::cameMicros))
                .toList();
  }

  /** By when its charge's first 200 had left the provider, or {@link Long#MAX_VALUE}. */
  long answeredMicros() {
    return attempts.stream()
        .filter(it -> it.status() == 200)
        .mapToLong(Fact.Attempt::endedMicros)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** How many of the show's versions are this hold's. */
  int changes() {
    return 1 + (paidAt != 0 ? 1 : 0) + (endedAt != 0 ? 1 : 0);
  }

  boolean isWellFormed(int seatsInShow) {
    boolean paidFits =
        switch (state) {
          case PAID -> paidAt > heldAt;
          case RELEASED -> paidAt == 0 || paidAt > heldAt;
          case HELD, DECLINED, EXPIRED -> paidAt == 0;
        };
    boolean endFits = state.hasEnded() ? endedAt > Math.max(heldAt, paidAt) : endedAt == 0;
    return heldAt > 0
        && paidFits
        && endFits
        && seats != Block.NONE
        && Block.end(seats) <= seatsInShow;
  }

  HoldState stateAt(long version) {
    if (endedAt != 0 && endedAt <= version) return state;
    return paidAt != 0 && paidAt <= version ? HoldState.PAID : HoldState.HELD;
  }

  long paidAtAsOf(long version) {
    return paidAt <= version ? paidAt : 0;
  }

  long endedAtAsOf(long version) {
    return endedAt <= version ? endedAt : 0;
  }

  boolean needsRefund() {
    return state == HoldState.EXPIRED || state == HoldState.RELEASED;
  }

  @Override
  public String toString() {
    return "the %s hold of b%d (%s; held at %d, paid at %d, ended at %d)"
        .formatted(
            state.name().toLowerCase(Locale.ROOT),
            buyer,
            Block.describe(seats),
            heldAt,
            paidAt,
            endedAt);
  }
}
