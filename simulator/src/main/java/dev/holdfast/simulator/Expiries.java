package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.ANSWERED_HOLDS_NEVER_EXPIRE;
import static dev.holdfast.simulator.core.Promise.HOLDS_EXPIRE_ON_TIME;
import static dev.holdfast.simulator.core.Time.describe;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.simulator.check.Hold;
import dev.holdfast.simulator.check.ShowHistory;
import dev.holdfast.simulator.check.ShowHistory.Exchange;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Provider;
import java.util.LongSummaryStatistics;

/**
 * Judges one show's holds by Larkfield's contract. A hold that was answered in time never expires,
 * and nothing excuses it if it does. One that is found held a second late needs a cause of doubt of
 * its own, and never expires afterwards.
 */
final class Expiries {
  /** What a clock's rounding can hide. */
  private static final long GRAIN = millis(1);

  static final long LATENESS_MAX = seconds(1) + GRAIN;

  private final World world;
  private final BoxOffice office;
  private final ShowHistory show;

  Expiries(World world, BoxOffice office) {
    this.world = world;
    this.office = office;
    show = office.show();
  }

  /** Takes a hold as it is in the end, by when its charge has reached the provider. */
  void judge(Hold hold) {
    Provider.Charge charge = world.provider.chargeOf(show.id(), hold.id());
    long askedAt = office.askedAt(hold);
    long madeBy = show.firstSeen(hold.heldAt());
    LongSummaryStatistics errors = ownersClockErrors(askedAt, madeBy);
    if (hold.isExpired() && charge.answeredAt() != Provider.NEVER) {
      requireLateAnswer(hold, charge, askedAt + millis(errors.getMin() + show.holdMillis()));
    }
    long lateAfter = madeBy + millis(errors.getMax() + show.holdMillis()) + LATENESS_MAX;
    long fastest = ownersClockErrors(madeBy, world.scheduler.now()).getMax();
    show.exchangesBelow(hold.decidedAt(), Math.max(madeBy, lateAfter - millis(fastest)))
        .filter(it -> it.sentAt() + slowestClockDuring(it) > lateAfter)
        .findFirst()
        .ifPresent(found -> requireDoubt(hold, charge, found));
  }

  private void requireLateAnswer(Hold hold, Provider.Charge charge, long earliestDue) {
    long fastest = ownersClockErrors(office.askedAt(hold), charge.answeredAt()).getMax();
    long spare = earliestDue - charge.answeredAt() - millis(fastest);
    ANSWERED_HOLDS_NEVER_EXPIRE.check(
        spare <= GRAIN,
        () ->
            "%s of %s had its 200 at %s, at least %s before its time"
                .formatted(hold, show.id(), describe(charge.answeredAt()), describe(spare)));
  }

  private void requireDoubt(Hold hold, Provider.Charge charge, Exchange found) {
    world.story.count(Moment.HOLD_KEPT_IN_DOUBT);
    String late =
        "%s of %s was over a second late, yet held at version %d, for a request from %s to %s"
            .formatted(
                hold,
                show.id(),
                found.version(),
                describe(found.sentAt()),
                describe(found.answeredAt()));
    HOLDS_EXPIRE_ON_TIME.check(
        world.insight.mayHaveInherited(show.address(), hold.heldAt(), found.answeredAt())
            || world.cluster.mishaps().hadStruck(charge.key(), found.answeredAt())
            || charge.garbledAt() <= found.answeredAt(),
        () -> late + ", with no cause of doubt");
    HOLDS_EXPIRE_ON_TIME.check(!hold.isExpired(), () -> late + ", and expired after that");
  }

  private long slowestClockDuring(Exchange exchange) {
    return millis(ownersClockErrors(exchange.sentAt(), exchange.answeredAt()).getMin());
  }

  private LongSummaryStatistics ownersClockErrors(long from, long to) {
    return world.clocks.errorsMillis(
        machine -> world.insight.mayHaveOwned(machine.id(), show.address(), from, to), from, to);
  }
}
