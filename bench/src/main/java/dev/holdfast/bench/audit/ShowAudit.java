package dev.holdfast.bench.audit;

import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.Digests;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.record.Timeline;
import dev.holdfast.bench.wire.HoldState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Holds the facts about one show against its history, and then asks what is left unexplained. */
final class ShowAudit {
  private final Plan plan;
  private final History history;
  private final long holdMicros;
  private final Complaints wrong;
  private final List<Fact.Moment> moments = new ArrayList<>();
  private final Doubts doubts = new Doubts();
  private final List<Fact.Standstill> standstills = new ArrayList<>();
  private Chronology chronology = new Chronology(List.of());
  private final List<Fact.Sighting> sightings = new ArrayList<>();
  private final Set<Long> unansweredBuyers = new HashSet<>();

  ShowAudit(Plan plan, int show, History history, Complaints wrong) {
    this.holdMicros = plan.holdMillis(show) * 1000L;
    this.plan = plan;
    this.history = history;
    this.wrong = wrong;
  }

  History history() {
    return history;
  }

  /** It knows nothing until the audit has been concluded. */
  Chronology chronology() {
    return chronology;
  }

  void accept(Fact fact) {
    switch (fact) {
      case Fact.Granted granted -> acceptGrant(granted);
      case Fact.Unanswered(long buyer) -> unansweredBuyers.add(buyer);
      case Fact.ReleaseSent(long heldAt) -> {
        var hold = history.heldAt(heldAt);
        if (hold != null) hold.releaseSent = true;
      }
      case Fact.HoldRead read -> acceptRead(read);
      case Fact.Charge charge -> acceptCharge(charge);
      case Fact.Attempt attempt -> {
        var hold = history.heldAt(attempt.version());
        if (hold != null) hold.add(attempt);
      }
      case Fact.LateCharge(long version, long cameMicros) -> {
        var hold = history.heldAt(version);
        if (hold != null && (hold.lateChargeMicros == 0 || cameMicros < hold.lateChargeMicros)) {
          hold.lateChargeMicros = cameMicros;
        }
      }
      case Fact.Standstill standstill -> standstills.add(standstill);
      case Fact.Mishap mishap -> doubts.accept(mishap);
      case Fact.Refund refund -> acceptRefund(refund);
      case Fact.Arrival arrival -> {
        if (arrival.version() > history.lastVersion()) {
          wrong.accept(
              Check.WATCHER,
              "a watcher saw version " + arrival.version() + ", which the show does not have");
        }
      }
      case Fact.Moment moment -> moments.add(moment);
      case Fact.PageRead page -> acceptPage(page);
      case Fact.AccountRead _ -> throw new IllegalArgumentException("not a show's fact: " + fact);
      case Fact.Sighting sighting -> sightings.add(sighting);
    }
  }

  private void acceptGrant(Fact.Granted grant) {
    var hold = history.heldAt(grant.version());
    if (hold == null
        || hold.id != grant.hold()
        || hold.buyer != grant.buyer()
        || hold.seats != grant.seats()) {
      wrong.accept(
          Check.LOST_HOLD,
          "a granted hold is lost: b%d was given %s at version %d, where the show has %s"
              .formatted(
                  grant.buyer(),
                  Block.describe(grant.seats()),
                  grant.version(),
                  history.at(grant.version())));
    } else {
      hold.granted = true;
    }
  }

  private void acceptRead(Fact.HoldRead read) {
    var hold = history.heldAt(read.heldAt());
    long version = read.version();
    if (hold == null
        || version > history.lastVersion()
        || read.state() != hold.stateAt(version).ordinal()
        || read.paidAt() != hold.paidAtAsOf(version)
        || read.endedAt() != hold.endedAtAsOf(version)) {
      wrong.accept(Check.UNTRUE_READ, read + " does not fit " + hold);
    }
  }

  /** A page may be short, but leaves no hold out, and is empty only at the end of the listing. */
  private void acceptPage(Fact.PageRead page) {
    long version = page.version();
    long digest = 0;
    long found = 0;
    long last = Math.min(version, history.lastVersion());
    for (long heldAt = page.after() + 1;
        heldAt <= last && found < Math.max(1, page.holds());
        heldAt++) {
      var hold = history.heldAt(heldAt);
      if (hold == null) continue;
      found++;
      digest =
          Digests.withHold(
              digest,
              hold.id,
              hold.buyer,
              hold.seats,
              hold.stateAt(version),
              heldAt,
              hold.paidAtAsOf(version),
              hold.endedAtAsOf(version));
    }
    if (version != last || found != page.holds() || digest != page.digest()) {
      wrong.accept(
          Check.PAGE,
          "the page of %d holds after %d was not true at version %d"
              .formatted(page.holds(), page.after(), version));
    }
  }

  private void acceptCharge(Fact.Charge charge) {
    var hold = history.heldAt(charge.version());
    if (hold == null
        || hold.id != charge.hold()
        || hold.buyer != charge.buyer()
        || hold.seats != charge.seats()) {
      wrong.accept(Check.LOST_HOLD, "a card was charged for a hold that the show lacks: " + charge);
    } else if (hold.chargeKey != 0 && hold.chargeKey != charge.key()) {
      wrong.accept(Check.CALL_KEY, hold + " was charged under two keys");
    } else {
      hold.chargeKey = charge.key();
    }
  }

  private void acceptRefund(Fact.Refund refund) {
    var hold = history.at(refund.version());
    if (hold == null
        || hold.id != refund.hold()
        || hold.endedAt != refund.version()
        || !hold.needsRefund()) {
      wrong.accept(Check.UNEXPLAINED_CALL, refund + " has no cause; that version is of " + hold);
    } else if (hold.refundKey != 0 && hold.refundKey != refund.key()) {
      wrong.accept(Check.CALL_KEY, hold + " was refunded under two keys");
    } else {
      hold.refundKey = refund.key();
    }
  }

  /** How many holds the provider has yet to hear all about. */
  long callsMissing() {
    return history.holds().stream().filter(this::lacksCall).count();
  }

  private boolean lacksCall(ListedHold hold) {
    return plan.payments() && (hold.chargeKey == 0 || (hold.needsRefund() && hold.refundKey == 0));
  }

  /** The keys of the provider's calls, one for each call. */
  LongStream callKeys() {
    return history.holds().stream()
        .<Long>mapMulti((hold, keys) -> {
          keys.accept(hold.chargeKey);
          keys.accept(hold.refundKey);
        })
        .mapToLong(Long::longValue)
        .filter(key -> key != 0);
  }

  /** To be called once every fact is in. {@code listedMicros} is when the listing had been read. */
  void conclude(long listedMicros) {
    chronology = new Chronology(moments);
    moments.stream().mapToLong(Fact.Moment::toMicros).sorted().forEach(doubts::answered);
    var expiries = new ExpiryAudit(chronology, doubts, standstills, holdMicros, wrong);
    for (var hold : history.holds()) {
      expiries.check(hold);
      // Removed, so that one unanswered request cannot explain two holds.
      if (!hold.granted && !unansweredBuyers.remove(hold.buyer)) {
        wrong.accept(Check.UNASKED_HOLD, hold + " exists, though its buyer was not told so");
      }
      if (lacksCall(hold)) {
        wrong.accept(
            Check.MISSING_CALL,
            "the provider never got the "
                + (hold.chargeKey == 0 ? "charge" : "refund")
                + " for "
                + hold);
      }
      if (!hasCause(hold, listedMicros))
        wrong.accept(Check.UNEXPLAINED_END, hold + " had no cause to end up so");
    }
    long[] ids = history.holds().stream().mapToLong(hold -> hold.id).toArray();
    if (hasDuplicates(ids)) wrong.accept(Check.HISTORY, "two holds have the same id");
    Replay.check(history, sightings, wrong);
  }

  /**
   * Files how long each verdict took under the moment that it came. Once the load has ended nobody
   * times the show's versions, so filing by the hold would flatter the last seconds.
   */
  void timeVerdicts(Timeline timeline) {
    long lastTimed = chronology.notBefore(Long.MAX_VALUE);
    for (var hold : history.holds()) {
      long verdictAt = hold.state == HoldState.DECLINED ? hold.endedAt : hold.paidAt;
      long came = chronology.notBefore(verdictAt);
      if (verdictAt == 0 || came == lastTimed) continue;
      timeline.record(
          Traffic.HOT, Measure.VERDICT_LAG, came, came + (came - Buyer.dueMicros(hold.buyer)));
    }
  }

  private boolean hasCause(ListedHold hold, long listedMicros) {
    boolean declined = Buyer.isDeclined(hold.buyer);
    if (hold.paidAt != 0 && (declined || !plan.payments())) return false;
    return switch (hold.state) {
      case HELD -> !plan.payments();
      case PAID -> true;
      case DECLINED -> declined;
      case RELEASED -> hold.releaseSent;
      case EXPIRED ->
          Buyer.isPreloaded(hold.buyer) || listedMicros - Buyer.dueMicros(hold.buyer) >= holdMicros;
    };
  }

  static boolean hasDuplicates(long[] values) {
    Arrays.sort(values);
    return IntStream.range(1, values.length).anyMatch(i -> values[i] == values[i - 1]);
  }
}
