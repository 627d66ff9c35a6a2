package dev.holdfast.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.wire.HoldState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The show makes a version each millisecond, and buyers see each one within a millisecond. */
class ExpiryAuditTest {
  private static final int HELD_AT = 1000;
  private static final int HOLD_MILLIS = 2000;

  private final List<Fact.Standstill> standstills = new ArrayList<>();
  private Findings findings;

  @Test
  void anExpiryWithinASecondOfItsTimeIsRight() {
    assertThat(audit(expiredAfter(HOLD_MILLIS), 0)).isEmpty();
    assertThat(audit(expiredAfter(HOLD_MILLIS + 999), 0)).isEmpty();
  }

  @Test
  void anEarlyExpiryIsWrong() {
    assertThat(audit(expiredAfter(HOLD_MILLIS - 50), 0))
        .singleElement()
        .asString()
        .startsWith("early expiry");
  }

  @Test
  void aLateExpiryIsWrong() {
    assertThat(audit(expiredAfter(HOLD_MILLIS + 1050), 0))
        .singleElement()
        .asString()
        .startsWith("late expiry");
  }

  @Test
  void aHoldThatIsPaidLongAfterItsTimeShouldHaveExpired() {
    var paid = hold(HoldState.PAID, HELD_AT + HOLD_MILLIS + 1050, 0);
    assertThat(audit(paid, 0)).singleElement().asString().startsWith("late expiry");
  }

  @Test
  void aHoldThatIsOverdueAfterAnOutageMustExpireBeforeTheFirstAnswer() {
    assertThat(audit(expiredAfter(HOLD_MILLIS + 1), 5000)).isEmpty();
    assertThat(audit(expiredAfter(HOLD_MILLIS + 2), 5000)).hasSize(1);
  }

  @Test
  void noMishapExcusesAnExpiryAfterATimely200() {
    var hold = attempted(expiredAfter(HOLD_MILLIS), 1001, 2890, 200);
    assertThat(audit(hold, 5000, newEpoch(2900), new Fact.Outage(2_900_000)))
        .singleElement()
        .asString()
        .startsWith("expiry after a timely 200");
  }

  @Test
  void aHoldExpiresAfterARefusalATimeOutOrALate200() {
    var hold = attempted(expiredAfter(HOLD_MILLIS), 1001, 1100, 500);
    assertThat(audit(attempted(attempted(hold, 1200, 2000, 0), 2100, 3001, 200), 0)).isEmpty();
  }

  @Test
  void aNewEpochExcusesOnlyTheHoldsThatItMetAndIsCounted() {
    assertThat(audit(paidLate(), 0, newEpoch(2000))).isEmpty();
    assertThat(findings.counts()).containsEntry("holds late in doubt, after a new epoch", 1L);
    assertThat(audit(paidLate(), 0, newEpoch(300))).hasSize(1);
    assertThat(audit(paidLate(), 0, newEpoch(4100))).hasSize(1);
  }

  @Test
  void aHoldThatWasFoundLateMayNotExpireWhateverItsCauseOfDoubt() {
    assertThat(audit(expiredAfter(HOLD_MILLIS + 1500), 0, newEpoch(2000))).hasSize(1);
  }

  @Test
  void anOutageExcusesOnlyTheChargesThatWereStillUnanswered() {
    var outage = new Fact.Outage(2_000_000);
    assertThat(audit(attempted(paidLate(), 1001, 2500, 0), 0, outage)).isEmpty();
    assertThat(audit(attempted(paidLate(), 1001, 1100, 200), 0, outage)).hasSize(1);
    assertThat(audit(paidLate(), 0, new Fact.Outage(900_000))).hasSize(1);
  }

  @Test
  void aConnectionThatIsTurnedAwayExcusesNoChargeThatWasOnAnother() {
    var turnedAway = new Fact.TurnedAway(1_500_000);
    assertThat(audit(attempted(paidLate(), 1600, 5000, 200), 0, turnedAway)).isEmpty();
    assertThat(audit(attempted(paidLate(), 1001, 5000, 200), 0, turnedAway)).hasSize(1);
  }

  @Test
  void aStallExcusesOnlyTheChargesThatHadAnAttemptUnderWay() {
    assertThat(audit(attempted(paidLate(), 1001, 5000, 200), 300)).isEmpty();
    assertThat(audit(attempted(paidLate(), 1001, 5000, 200), 200)).hasSize(1);
    assertThat(audit(attempted(attempted(paidLate(), 1001, 1100, 500), 4900, 5000, 200), 300))
        .hasSize(1);
  }

  @Test
  void anExpiryWithNoChargeSentIsWrongThoughTheProviderTurnedConnectionsAway() {
    var hold = expiredAfter(HOLD_MILLIS);
    hold.lateChargeMicros = 3_000_000;
    assertThat(audit(hold, 0)).isEmpty();
    hold.lateChargeMicros = 3_010_000;
    assertThat(audit(hold, 0, newEpoch(900), new Fact.TurnedAway(1_500_000)))
        .singleElement()
        .asString()
        .startsWith("expiry with no charge");
  }

  @Test
  void onlyAStandstillWithinItsTimeExcusesAnExpiryWithNoChargeSent() {
    var hold = expiredAfter(HOLD_MILLIS);
    hold.lateChargeMicros = 8_000_000;
    standstills.add(new Fact.Standstill(0, 900_000));
    standstills.add(new Fact.Standstill(3_100_000, 7_000_000));
    assertThat(audit(hold, 0)).hasSize(1);
    standstills.add(new Fact.Standstill(2_000_000, 2_100_000));
    assertThat(audit(hold, 0)).isEmpty();
    assertThat(findings.counts()).containsEntry("holds expired uncharged, in an outage", 1L);
  }

  private static Fact.NewEpoch newEpoch(long millis) {
    return new Fact.NewEpoch(millis * 1000, (millis + 100) * 1000);
  }

  private static ListedHold attempted(
      ListedHold hold, long cameMillis, long endedMillis, int status) {
    hold.add(new Fact.Attempt(HELD_AT, cameMillis * 1000, endedMillis * 1000, status));
    return hold;
  }

  private static ListedHold paidLate() {
    return hold(HoldState.PAID, HELD_AT + HOLD_MILLIS + 2000, 0);
  }

  private static ListedHold expiredAfter(int versions) {
    return hold(HoldState.EXPIRED, 0, HELD_AT + versions);
  }

  private static ListedHold hold(HoldState state, long paidAt, long endedAt) {
    return new ListedHold(
        1,
        Buyer.of(HELD_AT * 1000 - 500, 0, false),
        Block.of(0, 1),
        state,
        HELD_AT,
        paidAt,
        endedAt);
  }

  /** The show stalls for {@code stallMillis} just as the hold's time is up. */
  private List<String> audit(ListedHold hold, int stallMillis, Fact.Mishap... mishaps) {
    var moments = new ArrayList<Fact.Moment>();
    for (long version = 1; version < 10_000; version++) {
      long micros = (version + (version > HELD_AT + HOLD_MILLIS ? stallMillis : 0)) * 1000;
      moments.add(new Fact.Moment(version, micros - 500, micros + 500));
    }
    var doubts = new Doubts();
    List.of(mishaps).forEach(doubts::accept);
    moments.forEach(moment -> doubts.answered(moment.toMicros()));
    findings = new Findings();
    new ExpiryAudit(
            new Chronology(moments),
            doubts,
            standstills,
            HOLD_MILLIS * 1000L,
            new Complaints(findings, "show"))
        .check(hold);
    return findings.wrongExamples();
  }
}
