package dev.holdfast.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.bench.Plans;
import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Digests;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Facts;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.record.Timeline;
import dev.holdfast.bench.wire.HoldState;
import dev.holdfast.bench.wire.SeatMap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test spoils one thing in a run that is otherwise right, and expects the audit to say so. */
class ShowAuditTest {
  private static final long GOOD = Buyer.of(1000, 0, false);
  private static final long BAD = Buyer.of(2000, 0, true);
  private static final long FICKLE = Buyer.of(3000, 0, false);
  private static final long PAIR = Block.of(4, 2);
  private static final long SINGLE = Block.of(7, 1);

  private final List<ListedHold> listing =
      new ArrayList<>(
          List.of(
              new ListedHold(11, GOOD, PAIR, HoldState.PAID, 1, 3, 0),
              new ListedHold(22, BAD, SINGLE, HoldState.DECLINED, 2, 0, 4),
              new ListedHold(33, FICKLE, SINGLE, HoldState.RELEASED, 5, 6, 7)));
  private final List<Fact> facts =
      new ArrayList<>(
          List.of(
              new Fact.Granted(1, GOOD, PAIR, 11),
              new Fact.Granted(2, BAD, SINGLE, 22),
              new Fact.Granted(5, FICKLE, SINGLE, 33),
              new Fact.Charge(1, GOOD, PAIR, 11, 101),
              new Fact.Charge(1, GOOD, PAIR, 11, 101),
              new Fact.Charge(2, BAD, SINGLE, 22, 102),
              new Fact.Charge(5, FICKLE, SINGLE, 33, 103),
              new Fact.ReleaseSent(5),
              new Fact.Refund(7, 33, 104),
              new Fact.Taken(3, Block.of(6, 2)),
              new Fact.SeatRead(3, 5, SeatMap.SOLD, 11),
              new Fact.SeatRead(4, 7, SeatMap.FREE, 0),
              new Fact.CountsRead(3, 97, 1, 2),
              new Fact.HoldRead(6, 5, 6, 0, HoldState.PAID.ordinal()),
              new Fact.Arrival(7, 0, 5000, 10),
              new Fact.MapSeen(7, digestOfSold(4, 5))));
  private long lastVersion = 7;

  @Test
  void aRightRunPasses() {
    assertThat(audit()).isEmpty();
  }

  @Test
  void aGrantedHoldThatIsNotListedIsLost() {
    facts.add(new Fact.Granted(8, Buyer.of(4000, 0, false), Block.of(9, 1), 44));
    expect("a granted hold is lost");
  }

  @Test
  void twoBuyersCannotBeGivenOneVersion() {
    facts.add(new Fact.Granted(1, Buyer.of(4000, 0, false), PAIR, 11));
    expect("a granted hold is lost");
  }

  @Test
  void aSeatCannotBeHeldTwiceAtOnce() {
    listing.set(1, new ListedHold(22, BAD, Block.of(5, 1), HoldState.DECLINED, 2, 0, 4));
    expect("seat 5 was granted twice");
  }

  @Test
  void versionsLeaveNoGap() {
    lastVersion = 8;
    expect("its holds made 7 changes");
  }

  @Test
  void versionsAreUnique() {
    listing.set(0, new ListedHold(11, GOOD, PAIR, HoldState.PAID, 1, 4, 0));
    expect("shares a version");
  }

  @Test
  void aRecordMustFitItsState() {
    listing.set(1, new ListedHold(22, BAD, SINGLE, HoldState.PAID, 2, 0, 4));
    expect("is impossible");
  }

  @Test
  void holdsHaveIdsOfTheirOwn() {
    listing.set(1, new ListedHold(11, BAD, SINGLE, HoldState.DECLINED, 2, 0, 4));
    expect("the same id");
  }

  @Test
  void aHoldWhoseBuyerWasNotToldIsWrongUnlessTheRequestWentUnanswered() {
    facts.remove(new Fact.Granted(2, BAD, SINGLE, 22));
    expect("its buyer was not told");
    facts.add(new Fact.Unanswered(BAD));
    assertThat(audit()).isEmpty();
  }

  @Test
  void everyChargeMustArrive() {
    facts.remove(new Fact.Charge(2, BAD, SINGLE, 22, 102));
    expect("never got the charge");
  }

  @Test
  void everyRefundMustArrive() {
    facts.remove(new Fact.Refund(7, 33, 104));
    expect("never got the refund");
  }

  @Test
  void aCallHasOneKey() {
    facts.add(new Fact.Charge(1, GOOD, PAIR, 11, 999));
    facts.add(new Fact.Refund(7, 33, 998));
    expect("charged under two keys");
    expect("refunded under two keys");
  }

  @Test
  void aChargeMustMatchAHold() {
    facts.add(new Fact.Charge(3, GOOD, PAIR, 11, 101));
    expect("a hold that the show lacks");
  }

  @Test
  void aDeclinedHoldGetsNoRefund() {
    facts.add(new Fact.Refund(4, 22, 105));
    expect("has no cause");
  }

  @Test
  void aDeclinedCardBuysNothing() {
    listing.set(1, new ListedHold(22, BAD, SINGLE, HoldState.PAID, 2, 4, 0));
    expect("had no cause");
  }

  @Test
  void aHoldIsNotReleasedUnasked() {
    facts.remove(new Fact.ReleaseSent(5));
    expect("had no cause");
  }

  @Test
  void aHoldDoesNotExpireEarly() {
    listing.set(1, new ListedHold(22, BAD, SINGLE, HoldState.EXPIRED, 2, 0, 4));
    expect("had no cause");
  }

  @Test
  void freeSeatsAreNotCalledTaken() {
    facts.add(new Fact.Taken(4, Block.of(6, 2)));
    expect("said to be taken");
  }

  @Test
  void readsMustBeTrueAtTheirVersion() {
    facts.add(new Fact.SeatRead(2, 5, SeatMap.SOLD, 11));
    facts.add(new Fact.CountsRead(4, 97, 1, 2));
    facts.add(new Fact.HoldRead(7, 5, 6, 0, HoldState.PAID.ordinal()));
    assertThat(audit()).hasSize(3);
  }

  @Test
  void aWatchersMapMustBeTheShows() {
    facts.add(new Fact.MapSeen(6, digestOfSold(4, 5)));
    expect("a watcher's map");
  }

  @Test
  void nobodySeesAVersionThatIsLaterLost() {
    facts.add(new Fact.Arrival(8, 7, 6000, 1));
    facts.add(new Fact.Taken(8, PAIR));
    assertThat(audit()).hasSize(2).allMatch(wrong -> wrong.contains("does not have"));
  }

  @Test
  void watcherLagCountsEveryPairOfHoldAndWatcher() {
    var lag =
        new WatcherLag(
            new History(100, lastVersion, listing, new Complaints(new Findings(), "show")));
    var timeline = new Timeline();
    lag.record(new Fact.Arrival(4, 0, 2100, 10), timeline);
    lag.record(new Fact.Arrival(7, 4, 3050, 10), timeline);
    var times = timeline.sum(Traffic.HOT, List.of(Measure.WATCHER_LAG), 0, 1);
    assertThat(times.getTotalCount()).isEqualTo(30);
    assertThat(List.of(50L, 100L, 1100L)).allMatch(micros -> times.getCountAtValue(micros) == 10);
  }

  @Test
  void aLongMessagesHoldsAreEachFiledUnderTheirOwnSecond() {
    var holds = new ArrayList<ListedHold>();
    for (int i = 1; i <= 200; i++) {
      long buyer = Buyer.of(i < 100 && i != 90 ? i : 1_000_000 + i, 0, false);
      holds.add(new ListedHold(i, buyer, Block.of(i, 1), HoldState.HELD, i, 0, 0));
    }
    var timeline = new Timeline();
    new WatcherLag(new History(300, 200, holds, new Complaints(new Findings(), "show")))
        .record(new Fact.Arrival(200, 0, 1_100_000, 1), timeline);
    var lags = List.of(Measure.WATCHER_LAG);
    assertThat(timeline.sum(Traffic.HOT, lags, 0, 1).getTotalCount()).isEqualTo(98);
    assertThat(timeline.sum(Traffic.HOT, lags, 1, 2).getTotalCount()).isEqualTo(102);
  }

  @Test
  void aPageMustHaveBeenTrueAtItsVersion() {
    long first = Digests.withHold(0, 11, GOOD, PAIR, HoldState.PAID, 1, 3, 0);
    long both = Digests.withHold(first, 22, BAD, SINGLE, HoldState.HELD, 2, 0, 0);
    facts.addAll(
        List.of(
            new Fact.PageRead(3, 0, 2, both),
            new Fact.PageRead(3, 0, 1, first),
            new Fact.PageRead(4, 2, 0, 0)));
    assertThat(audit()).as("a whole page, a short one, and the end").isEmpty();

    var stale = new Fact.PageRead(4, 0, 2, both);
    var skipsOne =
        new Fact.PageRead(3, 0, 1, Digests.withHold(0, 22, BAD, SINGLE, HoldState.HELD, 2, 0, 0));
    var endsEarly = new Fact.PageRead(5, 2, 0, 0);
    var fromTheFuture = new Fact.PageRead(8, 5, 0, 0);
    for (var page : List.of(stale, skipsOne, endsEarly, fromTheFuture)) {
      facts.add(page);
      expect("was not true at version " + page.version());
      facts.remove(page);
    }
  }

  private void expect(String complaint) {
    assertThat(audit()).anyMatch(wrong -> wrong.contains(complaint));
  }

  /** The facts go by way of their packed form, as they do in a run. */
  private List<String> audit() {
    var findings = new Findings();
    var wrong = new Complaints(findings, "show");
    var holds =
        listing.stream()
            .map(
                h -> new ListedHold(h.id, h.buyer, h.seats, h.state, h.heldAt, h.paidAt, h.endedAt))
            .toList();
    var audit = new ShowAudit(Plans.small(), 0, new History(100, lastVersion, holds, wrong), wrong);
    var log = new Facts();
    facts.forEach(fact -> log.add(0, fact));
    log.takeBlocks().forEach(block -> Facts.read(block, (_, fact) -> audit.accept(fact)));
    audit.conclude(1_000_000);
    return findings.wrongExamples();
  }

  private static long digestOfSold(int... seats) {
    var map = new SeatMap(100);
    for (int seat : seats) map.set(seat, SeatMap.SOLD);
    return map.digest();
  }
}
