package dev.holdfast.bench.audit;

import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.wire.HoldState;

/** Checks that no hold expired early, nor stayed held more than a second too long. */
record ExpiryAudit(Chronology chronology, long holdMicros, Complaints wrong) {
  /** The owner's clock and the benchmark's may disagree by this much over one hold's time. */
  private static final long CLOCK_SLACK_MICROS = 20_000;

  private static final long LATENESS_MAX_MICROS = RunClock.SECOND_MICROS;

  void check(ListedHold hold) {
    if (hold.buyer == Buyer.STRANGER || Buyer.isPreloaded(hold.buyer)) return;
    if (hold.state == HoldState.EXPIRED) {
      long made = Math.max(Buyer.dueMicros(hold.buyer), chronology.notBefore(hold.heldAt));
      long lasted = chronology.notAfter(hold.endedAt) - made;
      if (lasted < holdMicros - CLOCK_SLACK_MICROS) {
        wrong.accept(Check.EARLY_EXPIRY, hold + " lasted at most " + lasted / 1000 + " ms");
      }
    }
    // A hold that was paid or released after its time is an expiry that came too late as well.
    long settled = hold.paidAt != 0 ? hold.paidAt : hold.endedAt;
    long made = chronology.notAfter(hold.heldAt);
    if (settled == 0 || made == Long.MAX_VALUE) return;
    long late = chronology.servedBetween(made + holdMicros, chronology.notBefore(settled));
    if (late > LATENESS_MAX_MICROS + CLOCK_SLACK_MICROS) {
      wrong.accept(
          Check.LATE_EXPIRY,
          hold + " was still held " + late / 1000 + " ms of service after its time");
    }
  }
}
