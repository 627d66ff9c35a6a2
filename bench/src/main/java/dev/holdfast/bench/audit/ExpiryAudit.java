package dev.holdfast.bench.audit;

import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.wire.HoldState;
import java.util.List;

/**
 * Checks that no hold expired early, after a timely 200 or with no charge sent, and that none was
 * found held over a second late without a cause of doubt of its own.
 */
record ExpiryAudit(
    Chronology chronology,
    Doubts doubts,
    List<Fact.Standstill> standstills,
    long holdMicros,
    Complaints wrong) {
  /** The owner's clock and the benchmark's may disagree by this much over one hold's time. */
  private static final long CLOCK_SLACK_MICROS = 20_000;

  /** A 200 that left the provider later than this before a hold's time may not have arrived. */
  private static final long IN_TIME_MICROS = 100_000;

  private static final long LATENESS_MAX_MICROS = RunClock.SECOND_MICROS;

  void check(ListedHold hold) {
    if (hold.buyer == Buyer.STRANGER || Buyer.isPreloaded(hold.buyer)) return;
    long madeAfter = Math.max(Buyer.dueMicros(hold.buyer), chronology.notBefore(hold.heldAt));
    if (hold.state == HoldState.EXPIRED) {
      checkExpiry(hold, madeAfter);
      checkCharged(hold, madeAfter);
    }
    checkLateness(hold, madeAfter);
  }

  private void checkExpiry(ListedHold hold, long madeAfter) {
    long lasted = chronology.notAfter(hold.endedAt) - madeAfter;
    if (lasted < holdMicros - CLOCK_SLACK_MICROS) {
      wrong.accept(Check.EARLY_EXPIRY, hold + " lasted at most " + lasted / 1000 + " ms");
    }
    long spare = madeAfter + holdMicros - hold.answeredMicros();
    if (spare > IN_TIME_MICROS) {
      wrong.accept(
          Check.EXPIRY_AFTER_A_TIMELY_200,
          hold + " was answered " + spare / 1000 + " ms before its time");
    }
  }

  /** A show that cannot send a hold's charge in time should not have granted the hold. */
  private void checkCharged(ListedHold hold, long madeAfter) {
    long madeBy = chronology.notAfter(hold.heldAt);
    long dueBy = Math.min(madeBy, chronology.notAfter(hold.endedAt) - holdMicros) + holdMicros;
    // Each worker has a provider, and another's may have had an earlier attempt.
    if (hold.lateChargeMicros <= dueBy
        || hold.attempts.stream().anyMatch(it -> it.cameMicros() <= dueBy)) return;
    if (standstills.stream()
        .anyMatch(it -> it.fromMicros() <= dueBy && madeAfter <= it.toMicros())) {
      wrong.excuse("holds expired uncharged, in an outage");
    } else {
      wrong.accept(
          Check.EXPIRY_WITH_NO_CHARGE,
          "%s was due at %d ms, and first charged at %d ms"
              .formatted(hold, dueBy / 1000, hold.lateChargeMicros / 1000));
    }
  }

  /** A hold that was paid or released after its time is an expiry that came too late as well. */
  private void checkLateness(ListedHold hold, long madeAfter) {
    long settled = hold.paidAt != 0 ? hold.paidAt : hold.endedAt;
    long madeBy = chronology.notAfter(hold.heldAt);
    if (settled == 0 || madeBy == Long.MAX_VALUE) return;
    long due = madeBy + holdMicros;
    long lateAfter = due + LATENESS_MAX_MICROS + CLOCK_SLACK_MICROS;
    long stillHeld = chronology.notBefore(settled);
    if (stillHeld <= lateAfter) return;
    var late = hold + " was still held " + (stillHeld - due) / 1000 + " ms after its time";
    if (hold.state == HoldState.EXPIRED) {
      // Only a hold in doubt may be late, and only one in no doubt may expire.
      wrong.accept(Check.LATE_EXPIRY, late);
      return;
    }
    doubts
        .causeFor(hold, madeAfter, chronology.answeredAfter(lateAfter))
        .ifPresentOrElse(
            cause -> wrong.excuse("holds late in doubt, after " + cause),
            () -> wrong.accept(Check.LATE_EXPIRY, late + ", with no cause of doubt"));
  }
}
