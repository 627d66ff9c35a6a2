package dev.holdfast.faults.check.notebooks;

import static dev.holdfast.faults.check.Promise.AT_MOST_ONCE;
import static dev.holdfast.faults.check.Promise.CONTRACT;
import static dev.holdfast.faults.check.Promise.FRESH;
import static dev.holdfast.faults.check.Promise.MAJORITY;
import static dev.holdfast.faults.check.Promise.MESSAGES;
import static dev.holdfast.faults.check.Promise.NO_LOST_EFFECT;
import static dev.holdfast.faults.check.Promise.ONE_ORDER;
import static dev.holdfast.faults.check.Promise.OUTCOMES;
import static dev.holdfast.faults.check.Promise.SAVED;
import static dev.holdfast.faults.check.notebooks.Story.C3;
import static dev.holdfast.faults.check.notebooks.Story.N3;
import static dev.holdfast.faults.check.notebooks.Story.N4;
import static dev.holdfast.faults.check.notebooks.Story.SEAL;
import static dev.holdfast.faults.check.notebooks.Story.change;
import static dev.holdfast.faults.check.notebooks.Story.draft;
import static dev.holdfast.faults.check.notebooks.Story.entry;
import static dev.holdfast.faults.history.Operation.DELETE;
import static dev.holdfast.faults.history.Operation.WRITE;
import static dev.holdfast.faults.history.Outcome.NOT_RUN;
import static dev.holdfast.faults.history.Outcome.REFUSED;
import static dev.holdfast.faults.history.Outcome.SUCCEEDED;
import static dev.holdfast.faults.history.Outcome.THREW;
import static dev.holdfast.faults.history.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.history.Event.Shut;
import org.junit.jupiter.api.Test;

/** What the clients say of a change, against what the archive has. */
class ChangesTest {
  @Test
  void theUnspoiltStoryBreaksNothing() {
    assertThat(new Story().broken()).isEmpty();
  }

  @Test
  void anUnknownOutcomeMayGoEitherWay() {
    assertThat(new Story().answer(400, UNKNOWN, 0).broken()).isEmpty();
    assertThat(new Story().invoke(800, WRITE, draft("t9", "c"), UNKNOWN, 0, "'key'").broken())
        .isEmpty();
  }

  @Test
  void aRefusedChangeMustNotTakeEffect() {
    assertThat(new Story().answer(400, REFUSED, 409).broken()).containsExactly(OUTCOMES);
  }

  @Test
  void aChangeThatWasNotRunMustNotTakeEffect() {
    assertThat(new Story().answer(400, NOT_RUN, 0).broken()).containsExactly(OUTCOMES);
    assertThat(new Story().answer(400, THREW, 0).broken()).containsExactly(OUTCOMES, CONTRACT);
  }

  @Test
  void aRepeatOfASavedChangeIsNeverNotRun() {
    assertThat(new Story().invoke(800, WRITE, draft("t4", "b"), NOT_RUN, 0, "''").broken())
        .containsExactly(OUTCOMES);
  }

  @Test
  void aRepeatGetsTheFirstAnswer() {
    assertThat(
            new Story().invoke(800, WRITE, draft("t3", "b"), SUCCEEDED, 0, change(C3, N3)).broken())
        .isEmpty();
    assertThat(new Story().invoke(800, WRITE, draft("t3", "b"), REFUSED, 409, "{}").broken())
        .containsExactly(AT_MOST_ONCE, OUTCOMES);
  }

  @Test
  void aChangeTakesEffectOnce() {
    assertThat(new Story().archive(SEAL, entry("SHOW", "t6", 2, 0), SEAL).broken())
        .containsExactly(AT_MOST_ONCE);
  }

  @Test
  void aConfirmedChangeLasts() {
    assertThat(new Story().archive(entry("SHOW", "t6", 2, 0)).broken()).containsExactly(SAVED);
    assertThat(
            new Story()
                .invoke(
                    800, WRITE, draft("t9", "c").replace("SUCCEED", "COMPLAIN"), REFUSED, 408, "{}")
                .broken())
        .containsExactly(SAVED);
  }

  @Test
  void aChangeComesFromSomeRequest() {
    assertThat(new Story().archive(SEAL, entry("HIDE", "t9", 2, 0), SEAL).broken())
        .containsExactly(NO_LOST_EFFECT);
  }

  @Test
  void aTurnThatThrowsLeavesNoTrace() {
    assertThat(
            new Story()
                .without(400)
                .invoke(400, WRITE, draft("t4", "b").replace("SUCCEED", "THROW"), UNKNOWN, 0, "''")
                .broken())
        .containsExactly(ONE_ORDER);
  }

  @Test
  void aChangeComesAfterAllThatWasSeenBeforeIt() {
    assertThat(
            new Story()
                .without(400)
                .without(420)
                .invoke(650, WRITE, draft("t4", "b"), UNKNOWN, 0, "''")
                .print(670, "k4", N4)
                .broken())
        .containsExactly(FRESH);
  }

  @Test
  void aRefusalNeedsAStateThatExplainsIt() {
    assertThat(new Story().invoke(250, DELETE, "{'token':'t9'}", REFUSED, 404, "{}").broken())
        .isEmpty();
    assertThat(new Story().invoke(350, DELETE, "{'token':'t9'}", REFUSED, 404, "{}").broken())
        .containsExactly(FRESH);
    assertThat(new Story().invoke(350, WRITE, draft("t9", "c"), REFUSED, 409, "{}").broken())
        .containsExactly(FRESH);
  }

  @Test
  void onlyHalfASurrogatePairExcusesARejectedWrite() {
    assertThat(new Story().invoke(800, WRITE, draft("t9", "\\ud83d"), REFUSED, 400, "{}").broken())
        .isEmpty();
    assertThat(new Story().invoke(800, WRITE, draft("t9", "c"), REFUSED, 400, "{}").broken())
        .containsExactly(CONTRACT);
    assertThat(new Story().invoke(800, WRITE, draft("t9", "c"), REFUSED, 422, "{}").broken())
        .containsExactly(CONTRACT);
  }

  @Test
  void nothingIsAnsweredWithoutAMajority() {
    assertThat(new Story().fault(new Shut(390, 450, "n", "two nodes were down")).broken())
        .containsExactly(MAJORITY);
  }

  @Test
  void theLastMessageMustArrive() {
    assertThat(new Story().archive(SEAL).broken()).containsExactly(MESSAGES);
  }
}
