package dev.holdfast.faults.check;

import static dev.holdfast.faults.check.Promise.AT_MOST_ONCE;
import static dev.holdfast.faults.check.Promise.CONTRACT;
import static dev.holdfast.faults.check.Promise.FRESH;
import static dev.holdfast.faults.check.Promise.MAJORITY;
import static dev.holdfast.faults.check.Promise.NO_LOST_EFFECT;
import static dev.holdfast.faults.check.Promise.ONE_ORDER;
import static dev.holdfast.faults.check.Promise.SAVED;
import static dev.holdfast.faults.check.Promise.SERVICE;
import static dev.holdfast.faults.check.Story.FIRST_GRANT;
import static dev.holdfast.faults.check.Story.FIRST_HOLD;
import static dev.holdfast.faults.check.Story.H1;
import static dev.holdfast.faults.check.Story.H2;
import static dev.holdfast.faults.check.Story.H3;
import static dev.holdfast.faults.check.Story.H4;
import static dev.holdfast.faults.check.Story.RELEASE;
import static dev.holdfast.faults.check.Story.T1;
import static dev.holdfast.faults.check.Story.charge;
import static dev.holdfast.faults.check.Story.summary;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.history.Event.Misconduct;
import dev.holdfast.faults.history.Event.Recovery;
import dev.holdfast.faults.history.Event.Shut;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import org.junit.jupiter.api.Test;

/** Each check of what clients are told can fail, and none fails on what the contract allows. */
class AnswersTest {
  private static final String TAKEN = "{'code':'seat_taken','version':2}";

  private final Story story = new Story();

  @Test
  void rightAnswersOfEveryKindBreakNothing() {
    story
        .read(50, "/shows/s", summary(0, 2, 2))
        .read(50, "/shows/s/seats/1", "{'state':'sold','hold':'h1','version':2}")
        .read(150, "/shows/s/seats/3", "{'state':'free','hold':null,'version':4}")
        .read(8000, "/shows/s/holds/h2", H2)
        .read(8000, "/shows/s/holds?after=1&limit=3", "{'holds':[" + H2 + "],'version':9}")
        .ask(50, Call.hold("s", "late", 2, 9), 409, TAKEN)
        .ask(8000, FIRST_HOLD.withAttempt(2), 201, FIRST_GRANT)
        .ask(8000, Call.hold("s", "other", 9).withKey("k1"), 422, "{'code':'key_reused'}")
        .ask(8000, Call.hold("s", "unlucky", 9), 429, "{'code':'overloaded'}");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void aHoldWhoseAnswerNeverCameMayExistOrNot() {
    story.without(100).ask(100, Call.hold("s", "b2", 3), Answer.SILENCE, "");
    story.ask(100, Call.hold("s", "vanished", 9), Answer.SILENCE, "");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void aGrantedHoldThatIsMissingAtTheEndIsLost() {
    story.ask(8995, Call.hold("s", "b9", 9), 201, "{'hold':'h9','seats':[9],'version':10}");
    assertThat(story.broken()).contains(SAVED);
  }

  @Test
  void aGrantedHoldWhoseVersionAndIdWentToAnotherBuyerIsLost() {
    story.ask(100, Call.hold("s", "b9", 3), 201, "{'hold':'h2','seats':[3],'version':3}");
    assertThat(story.broken()).containsExactly(SAVED);
  }

  @Test
  void aConfirmedHoldThatIsNotFoundIsLost() {
    story.ask(50, Call.get("/shows/s/holds/h1"), 404, "{'code':'not_found'}");
    assertThat(story.broken()).containsExactly(SAVED);
  }

  @Test
  void aShowThatIsMadeTwiceWasLost() {
    story.ask(5, Call.createShow("s", 10, 1000), 201, "{'version':0}");
    assertThat(story.broken()).containsExactly(SAVED);
  }

  @Test
  void aReleaseThatLeavesTheHoldStandingIsLost() {
    story.ask(8000, Call.release("s", "h1"), 200, H1);
    assertThat(story.broken()).containsExactly(SAVED);
  }

  @Test
  void aRefusalOfFreeSeatsShowsALostWrite() {
    assertThat(story.ask(50, Call.hold("s", "b9", 9), 409, TAKEN).broken())
        .containsExactly(NO_LOST_EFFECT);
  }

  @Test
  void eachKindOfReadIsComparedWithTheLedger() {
    String[][] reads = {
      {"/shows/s", summary(1, 2, 9)},
      {"/shows/s/seats/9", "{'state':'held','hold':'h9','version':9}"},
      {"/shows/s/holds/h2", H2.replace("declined", "expired")},
      {"/shows/s/holds?after=0&limit=2", "{'holds':[" + H1 + "," + H3 + "],'version':9}"},
      {"/shows/s/holds?after=0&limit=1", "{'holds':[" + H1 + "," + H2 + "],'version':9}"},
      {"/shows/s/holds?after=0&limit=2", "{'holds':[],'version':9}"},
    };
    for (String[] read : reads) {
      assertThat(new Story().read(8000, read[0], read[1]).broken())
          .as(read[1])
          .containsExactly(NO_LOST_EFFECT);
    }
  }

  @Test
  void aReadFromBeforeAnEarlierAnswerIsStale() {
    assertThat(story.read(111, "/shows/s", summary(0, 2, 2)).broken()).containsExactly(FRESH);
  }

  @Test
  void aReadThatOverlapsAWriteMaySeeEitherSide() {
    assertThat(story.read(109, "/shows/s", summary(0, 2, 2)).broken()).isEmpty();
  }

  @Test
  void whatTheProviderOrAWatcherOrAnAccountHasSeenCountsToo() {
    String beforePayment = summary(2, 0, 1);
    assertThat(new Story().read(5500, "/shows/s", summary(1, 2, 5)).broken())
        .containsExactly(FRESH);
    assertThat(new Story().push(30, 40, 0, 2, 6, 2).read(50, "/shows/s", beforePayment).broken())
        .containsExactly(FRESH);
    story.read(30, "/accounts/a", "{'tickets':[" + T1 + "]}").read(50, "/shows/s", beforePayment);
    assertThat(story.broken()).containsExactly(FRESH);
  }

  @Test
  void aWriteOrderedBeforeWhatWasSeenBeforeItWasSentIsStale() {
    story.without(100).ask(300, Call.hold("s", "b2", 3), Answer.SILENCE, "");
    assertThat(story.broken()).containsExactly(FRESH);
  }

  @Test
  void aFinalListingThatNoOrderExplainsIsCaught() {
    assertThat(new Story().endWith(10, H1, H2, H3, H4).broken()).containsExactly(ONE_ORDER);
    assertThat(new Story().endWith(9, H1, H2.replace("[3]", "[1]"), H3, H4).broken())
        .contains(ONE_ORDER);
    assertThat(new Story().endWith(9, H1, H2, H3.replace(":5", ":4"), H4).broken())
        .contains(ONE_ORDER);
    assertThat(new Story().endWith(9, H1, H2, H3, H4.replace("released", "expired")).broken())
        .contains(ONE_ORDER);
  }

  @Test
  void aChangeThatNobodyAskedForIsCaught() {
    assertThat(new Story().without(100).broken()).containsExactly(ONE_ORDER);
    assertThat(new Story().without(7000).broken()).containsExactly(ONE_ORDER);
    story.without(100).ask(100, Call.hold("s", "b2", 8), Answer.SILENCE, "");
    assertThat(story.broken()).containsExactly(ONE_ORDER);
  }

  @Test
  void aRequestThatRanTwiceIsCaught() {
    story
        .without(200)
        .without(5001)
        .pay(5001, "/charges", "c3", charge("h3", "b2", 4, 5), "approved");
    assertThat(story.endWith(9, H1, H2, H3.replace("b3", "b2"), H4).broken())
        .contains(AT_MOST_ONCE);
  }

  @Test
  void aRequestThatRanInSpiteOfA429IsCaught() {
    story.without(100).ask(100, Call.hold("s", "b2", 3), 429, "{'code':'overloaded'}");
    assertThat(story.broken()).containsExactly(AT_MOST_ONCE);
  }

  @Test
  void aForgottenKeyIsCaught() {
    assertThat(story.ask(50, FIRST_HOLD, 409, TAKEN).broken()).containsExactly(AT_MOST_ONCE);
  }

  @Test
  void aHoldForABuyerWhoseRepeatWasRefusedIsCaught() {
    story.without(10).ask(10, FIRST_HOLD, Answer.SILENCE, "");
    story.ask(50, FIRST_HOLD.withAttempt(2), 409, TAKEN);
    assertThat(story.broken()).containsExactly(AT_MOST_ONCE);
  }

  @Test
  void aHoldForABuyerWhoseFirstAttemptWasRefusedIsCaught() {
    story.without(10).ask(10, FIRST_HOLD.withAttempt(2), Answer.SILENCE, "");
    story.ask(50, FIRST_HOLD, 409, TAKEN);
    assertThat(story.broken()).containsExactly(AT_MOST_ONCE);
  }

  @Test
  void aRepeatedRefusalMustKeepItsFirstAnswer() {
    Call late = Call.hold("s", "late", 2, 9).withKey("late");
    assertThat(story.ask(50, late, 409, TAKEN).broken()).isEmpty();

    story.ask(60, late, 409, TAKEN.replace("}", ",'extra':1}"));
    assertThat(story.broken()).containsExactly(AT_MOST_ONCE);
  }

  @Test
  void aRepeatedReleaseMustKeepItsFirstAnswer() {
    story.ask(7001, RELEASE.withAttempt(2), 200, H4.replace("}", ",'extra':1}"));
    assertThat(story.broken()).containsExactly(AT_MOST_ONCE);
  }

  @Test
  void onlyAReusedKeyGetsA422() {
    Call other = Call.hold("s", "other", 1).withKey("k1");
    assertThat(new Story().ask(50, other, 409, TAKEN).broken()).containsExactly(AT_MOST_ONCE);
    assertThat(new Story().ask(50, FIRST_HOLD, 422, "{'code':'key_reused'}").broken())
        .containsExactly(AT_MOST_ONCE);
  }

  @Test
  void anAnswerWithoutAMajorityIsCaughtEvenIfItIsRight() {
    story.note(new Shut(40_000, 90_000, "s", "two were down"));
    assertThat(story.read(35, "/shows/s", summary(0, 2, 2)).broken()).isEmpty();
    assertThat(story.read(50, "/shows/s", summary(0, 2, 2)).broken()).containsExactly(MAJORITY);
  }

  @Test
  void answersOutsideTheContractAreCaught() {
    Call read = Call.get("/shows/s");
    assertThat(new Story().ask(50, read, 500, "{'code':'internal'}").broken())
        .containsExactly(CONTRACT);
    assertThat(new Story().ask(50, read, 429, "{'code':'busy'}").broken())
        .containsExactly(CONTRACT);
    assertThat(new Story().ask(50, read, 200, "{'seats':10}").broken()).containsExactly(CONTRACT);
    assertThat(new Story().ask(50, read, 200, "<html>").broken()).containsExactly(CONTRACT);
  }

  @Test
  void aRetryableErrorWithoutRetryAfterIsCaught() {
    story.ask(50, Call.get("/shows/s"), 503, "{'code':'unavailable'}");
    assertThat(story.broken()).containsExactly(CONTRACT);
  }

  @Test
  void serviceThatDoesNotReturnIsCaught() {
    assertThat(new Story().note(new Recovery(0, 1, "")).broken()).isEmpty();
    assertThat(new Story().note(new Recovery(0, 1, "n1")).broken()).containsExactly(SERVICE);
    assertThat(new Story().note(new Misconduct(0, "n1", "died")).broken()).containsExactly(SERVICE);
    assertThat(new Story().withoutListing().broken()).containsExactly(SERVICE);
  }
}
