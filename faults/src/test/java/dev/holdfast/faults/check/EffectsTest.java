package dev.holdfast.faults.check;

import static dev.holdfast.faults.check.Promise.CONTRACT;
import static dev.holdfast.faults.check.Promise.FRESH;
import static dev.holdfast.faults.check.Promise.NO_LOST_EFFECT;
import static dev.holdfast.faults.check.Promise.PAYMENTS;
import static dev.holdfast.faults.check.Promise.TICKETS;
import static dev.holdfast.faults.check.Promise.TIMERS;
import static dev.holdfast.faults.check.Promise.WATCHERS;
import static dev.holdfast.faults.check.Story.FIRST_CHARGE;
import static dev.holdfast.faults.check.Story.T1;
import static dev.holdfast.faults.check.Story.T4;
import static dev.holdfast.faults.check.Story.charge;
import static dev.holdfast.faults.check.Story.summary;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.history.Event.Fault;
import dev.holdfast.faults.history.Event.Hangup;
import dev.holdfast.faults.history.Event.NewEpoch;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Event.Silence;
import dev.holdfast.faults.http.Answer;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each check of payments, tickets, timers and pushes can fail. */
class EffectsTest {
  /** A whole map at version 2: seats 1 and 2 are sold. */
  private static final int[] WHOLE_AT_2 = {0, 2, 1 << 2 | 2, 2};

  private final Story story = new Story();

  @Test
  void aChargeMayArriveAgainUnderItsKey() {
    assertThat(story.pay(8000, "/charges", "c1", FIRST_CHARGE, "approved").broken()).isEmpty();
  }

  @Test
  void aChargeForAMissingHoldShowsALostWrite() {
    story.pay(125, "/charges", "c9", charge("h2", "b9", 9, 3), "approved");
    assertThat(story.broken()).containsExactly(NO_LOST_EFFECT);
  }

  @Test
  void aRefundOfAHoldThatStandsShowsALostWrite() {
    story.pay(125, "/refunds", "r1", "{'show':'s','hold':'h1','version':3}", "refunded");
    assertThat(story.broken()).containsExactly(NO_LOST_EFFECT);
  }

  @Test
  void keysAndCallsMustMatchOneToOne() {
    assertThat(new Story().pay(30, "/charges", "other", FIRST_CHARGE, "approved").broken())
        .containsExactly(PAYMENTS);
    assertThat(new Story().without(25).pay(25, "/charges", "c2", FIRST_CHARGE, "approved").broken())
        .containsExactly(PAYMENTS);
    assertThat(new Story().without(25).pay(25, "/charges", "", FIRST_CHARGE, "approved").broken())
        .containsExactly(PAYMENTS);
  }

  @Test
  void aCallThatNeverArrivesOrIsGivenUpIsCaught() {
    assertThat(new Story().without(5001).broken()).containsExactly(PAYMENTS);
    assertThat(new Story().without(7025).broken()).containsExactly(PAYMENTS);
    story.without(5001).pay(5001, "/charges", "c3", charge("h3", "b3", 4, 5), "");
    assertThat(story.broken()).containsExactly(PAYMENTS);
  }

  @Test
  void aHoldPaidAgainstOrBeforeTheProvidersWordIsCaught() {
    assertThat(new Story().without(25).pay(25, "/charges", "c1", FIRST_CHARGE, "declined").broken())
        .containsExactly(PAYMENTS);
    assertThat(
            new Story().without(25).pay(150, "/charges", "c1", FIRST_CHARGE, "approved").broken())
        .containsExactly(PAYMENTS);
  }

  @Test
  void anExpiryAfterATimelyAnswerIsCaughtWhateverFailed() {
    var kill = new Fault(300_000, 2_000_000, "kill", "n1", "");
    var outage = new Fault(300_000, 2_000_000, Fault.PROVIDER_DOWN, Fault.PROVIDER, "");

    assertThat(approvedInTime().broken()).containsExactly(PAYMENTS);
    assertThat(approvedInTime().note(kill).note(outage).broken()).containsExactly(PAYMENTS);
  }

  @Test
  void aClockJumpExcusesAnExpiryOnlyIfTheAnswerMayNotHaveArrivedBeforeIt() {
    var early = new Fault(220_000, 2_000_000, Fault.CLOCK_JUMP, "n1", "");
    var late = new Fault(800_000, 2_000_000, Fault.CLOCK_JUMP, "n1", "");

    assertThat(approvedInTime().note(early).broken()).isEmpty();
    assertThat(approvedInTime().note(late).broken()).containsExactly(PAYMENTS);
  }

  private static Story approvedInTime() {
    return new Story().pay(225, "/charges", "c3", charge("h3", "b3", 4, 5), "approved");
  }

  @Test
  void aTicketThatIsMissingDoubledOrOutOfOrderIsCaught() {
    assertThat(new Story().endWithTickets(T1).broken()).containsExactly(TICKETS);
    assertThat(new Story().endWithTickets(T1, T1, T4).broken()).containsExactly(TICKETS);
    assertThat(new Story().endWithTickets(T4, T1).broken()).containsExactly(TICKETS);
  }

  @Test
  void anAccountsListOnlyGrows() {
    assertThat(new Story().read(8000, "/accounts/a", "{'tickets':[" + T4 + "]}").broken())
        .containsExactly(NO_LOST_EFFECT);
    story
        .read(50, "/accounts/a", "{'tickets':[" + T1 + "]}")
        .read(70, "/accounts/a", "{'tickets':[]}");
    assertThat(story.broken()).containsExactly(FRESH);
  }

  @Test
  void anEarlyExpiryIsCaughtUnlessAClockWasWrong() {
    assertThat(story.read(900, "/shows/s", summary(0, 2, 6)).broken()).containsExactly(TIMERS);
    story.note(new Fault(500_000, 600_000, Fault.CLOCK_JUMP, "n1", ""));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void anExpiryAfterAHoldWasFoundLateIsCaughtWhateverItsCauseOfDoubt() {
    story.note(new NewEpoch(300_000, 400_000, "s", 2));
    assertThat(story.read(2200, "/shows/s", summary(1, 2, 5)).broken()).isEmpty();
    assertThat(story.read(2250, "/shows/s", summary(1, 2, 5)).broken()).containsExactly(TIMERS);
  }

  @Test
  void aFirstMapThatShowsALateHoldIsCaughtAsAReadIs() {
    int[] wholeAt5 = {1, 5, 2 << 2 | 2 << 4, 1, 0};
    assertThat(story.push(2200, 2210, wholeAt5).broken()).isEmpty();
    assertThat(story.push(2250, 2260, wholeAt5).broken()).containsExactly(TIMERS);
  }

  @ParameterizedTest
  @CsvSource({"s, 300000, true", "other, 300000, false", "s, -500000, false", "s, 2400000, false"})
  void aNewEpochExcusesOnlyALateHoldThatItMet(String show, long start, boolean excused) {
    Story late = declinedLate(100).note(new NewEpoch(start, start + 100_000, show, 2));

    assertThat(late.broken()).isEqualTo(excused ? Set.of() : Set.of(TIMERS));
  }

  @Test
  void aBrokenAttemptExcusesItsOwnLateHoldAndARefusalDoesNot() {
    String own = charge("h3", "b3", 4, 5);

    assertThat(declinedLate(100).add(dropped("c3", own)).broken()).isEmpty();
    assertThat(declinedLate(100).add(dropped("c1", FIRST_CHARGE)).broken()).containsExactly(TIMERS);
    assertThat(declinedLate(100).pay(225, "/charges", "c3", own, "").broken())
        .containsExactly(TIMERS);
  }

  @Test
  void anOutageExcusesALateHoldOnlyIfItBeganWhileThatWasHeld() {
    var during = new Fault(300_000, 4_000_000, Fault.PROVIDER_DOWN, Fault.PROVIDER, "");
    var before = new Fault(-400_000, 4_000_000, Fault.PROVIDER_DOWN, Fault.PROVIDER, "");

    assertThat(declinedLate(100).note(during).broken()).isEmpty();
    assertThat(declinedLate(100).note(before).broken()).containsExactly(TIMERS);
  }

  @Test
  void aSilenceOfItsShowExcusesALateHoldOnlyDuringAnAttempt() {
    assertThat(declinedLate(300).broken()).containsExactly(TIMERS);
    assertThat(declinedLate(300).pay(225, "/charges", "c3", charge("h3", "b3", 4, 5), "").broken())
        .isEmpty();
  }

  /** The hold h3 is due at 1,210 ms, and is read at this pace until it is declined at 5,001. */
  private static Story declinedLate(long gapMillis) {
    Story late = new Story().without(5000).without(5001);
    for (long at = 300; at < 5000; at += gapMillis) {
      late.read(at, "/shows/s", summary(1, 2, 5));
    }
    return late.pay(5001, "/charges", "c3", charge("h3", "b3", 4, 5), "declined")
        .endWith(9, Story.H1, Story.H2, Story.H3.replace("expired", "declined"), Story.H4);
  }

  private static Payment dropped(String key, String charge) {
    return new Payment(
        225_000, 225_000, "/charges", key, charge.replace('\'', '"'), Answer.SILENCE, "");
  }

  @Test
  void everyKindOfRightMessageIsAccepted() {
    story
        .push(30, 40, WHOLE_AT_2)
        .push(30, 300, 2, 2, 5, 3 << 2, 1)
        .push(30, 8000, 1, 9, 2 << 2 | 2 << 4, 0, 0)
        .add(new Hangup(30_000, 9_500_000, "n1", "s", 30, false, true));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void aMapThatDiffersFromTheLedgerShowsALostWrite() {
    assertThat(new Story().push(30, 40, 0, 2, 1 << 2 | 2).broken()).containsExactly(NO_LOST_EFFECT);
    assertThat(new Story().push(30, 40, WHOLE_AT_2).push(30, 120, 2, 2, 3, 9 << 2 | 1).broken())
        .containsExactly(NO_LOST_EFFECT);
    assertThat(new Story().push(9500, 9510, 0, 10).broken()).containsExactly(NO_LOST_EFFECT);
  }

  @Test
  void changesMustListASeatThatChangedBack() {
    story.push(30, 40, WHOLE_AT_2).push(30, 300, 2, 2, 5, 4 << 2 | 1);
    assertThat(story.broken()).containsExactly(NO_LOST_EFFECT);
  }

  @Test
  void aFirstMessageMustBeWholeAndFresh() {
    assertThat(new Story().push(150, 160, WHOLE_AT_2).broken()).containsExactly(FRESH);
    assertThat(new Story().push(30, 40, 2, 2, 2).broken()).containsExactly(WATCHERS);
  }

  @Test
  void versionsMayNeitherGoBackNorLeaveAGap() {
    assertThat(new Story().push(5, 40, WHOLE_AT_2).push(5, 50, 0, 0).broken())
        .containsExactly(WATCHERS);
    assertThat(new Story().push(30, 40, WHOLE_AT_2).push(30, 300, 2, 4, 5, 4 << 2 | 1).broken())
        .containsExactly(WATCHERS);
  }

  @Test
  void aGarbledMessageIsCaught() {
    assertThat(new Story().push(30, 40, 7).broken()).containsExactly(CONTRACT);
    assertThat(new Story().push(30, 40, 0, 0x80).broken()).containsExactly(CONTRACT);
  }

  @Test
  void aWatcherThatIsLeftBehindIsCaught() {
    story.push(30, 40, WHOLE_AT_2).add(new Hangup(30_000, 9_500_000, "n1", "s", 30, false, true));
    assertThat(story.broken()).containsExactly(WATCHERS);
  }

  @Test
  void onlyAFaultOfItsOwnNodeMayDropAWatcher() {
    story.push(30, 40, WHOLE_AT_2).add(new Hangup(30_000, 90_000, "n1", "s", 30, true, false));
    assertThat(story.note(new Fault(80_000, 99_000, "kill", "n2", "")).broken())
        .containsExactly(WATCHERS);
    assertThat(story.note(new Fault(80_000, 99_000, "kill", "n3,n1", "")).broken()).isEmpty();
  }

  @Test
  void soMayALastingSilenceOfMostOfItsPeersShortlyBefore() {
    story.push(30, 40, WHOLE_AT_2).add(new Hangup(30_000, 20_000_000, "n1", "s", 30, true, false));
    story.note(new Silence(18_000_000, 21_000_000, "n2", "n1,n3,n4,n5", 5));
    story.note(new Silence(18_500_000, 21_000_000, "n2", "n1,n3,n4,n5", 5));
    story.note(new Silence(14_000_000, 19_000_000, "n3", "n1,n2,n4,n5", 5));
    story.note(new Silence(19_500_000, 21_000_000, "n4", "n1,n2,n3,n5", 5));
    story.note(new Silence(18_000_000, 21_000_000, "n5", "n2,n3", 5));
    assertThat(story.broken()).containsExactly(WATCHERS);

    story.note(new Silence(18_900_000, 19_100_000, "n5", "n1", 5));
    assertThat(story.broken()).containsExactly(WATCHERS);

    story.note(new Silence(17_000_000, 18_200_000, "n2", "n1", 5));
    assertThat(story.note(new Silence(17_000_000, 18_950_000, "n5", "n1", 5)).broken()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"15455575, true", "16300000, false"})
  void aKillOfThreeOfFiveExcusesADropTwoSecondsLaterUnlessItIsDatedLate(long from, boolean holds) {
    story.push(30, 40, WHOLE_AT_2).add(new Hangup(30_000, 17_510_836, "n1", "s", 30, true, false));
    for (String killed : new String[] {"n2", "n3", "n4"}) {
      story.note(new Silence(from, 21_000_000, killed, "n1,n5", 5));
    }

    assertThat(story.broken().isEmpty()).isEqualTo(holds);
  }

  @ParameterizedTest
  @CsvSource({"30000, 14900000", "17000000, 16900000"})
  void butNotASilenceLongBeforeTheDropOrBeforeTheConnection(long connected, long silentUntil) {
    story
        .push(30, 40, WHOLE_AT_2)
        .add(new Hangup(connected, 20_000_000, "n1", "s", 30, true, false));
    story.note(new Silence(10_000_000, silentUntil, "n2", "n1,n3", 3));
    story.note(new Silence(10_000_000, 21_000_000, "n3", "n1,n2", 3));

    assertThat(story.broken()).containsExactly(WATCHERS);
  }
}
