package dev.holdfast.faults.check.notebooks;

import static dev.holdfast.faults.check.Promise.CALLS;
import static dev.holdfast.faults.check.Promise.DELETED_MEANS_GONE;
import static dev.holdfast.faults.check.Promise.NO_LOST_EFFECT;
import static dev.holdfast.faults.check.Promise.QUESTIONS;
import static dev.holdfast.faults.check.Promise.VALUES;
import static dev.holdfast.faults.check.notebooks.Story.COUNTED_3;
import static dev.holdfast.faults.check.notebooks.Story.COUNTED_4;
import static dev.holdfast.faults.check.notebooks.Story.N1;
import static dev.holdfast.faults.check.notebooks.Story.N4;
import static dev.holdfast.faults.check.notebooks.Story.PRINTED_4;
import static dev.holdfast.faults.check.notebooks.Story.SEAL;
import static dev.holdfast.faults.check.notebooks.Story.entry;
import static dev.holdfast.faults.check.notebooks.Story.note;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The question and the call of each write. */
class AnswersTest {
  private static final String SPOILT = N4.replace("'amount':7", "'amount':0");

  @Test
  void aQuestionIsAnsweredExactlyOnce() {
    assertThat(new Story().archive(COUNTED_4).broken()).containsExactly(QUESTIONS);
    assertThat(new Story().archive(COUNTED_4, COUNTED_4, COUNTED_4).broken())
        .containsExactly(QUESTIONS);
  }

  @Test
  void questionsAreAnsweredInOrder() {
    assertThat(new Story().archive(COUNTED_3 + "," + COUNTED_4, COUNTED_4, COUNTED_3).broken())
        .containsExactly(QUESTIONS);
  }

  @Test
  void aQuestionIsHandledExactlyOnce() {
    assertThat(new Story().archive(COUNTED_4, entry("COUNTED", "t4", 2, 4, N4, N4)).broken())
        .containsExactly(QUESTIONS);
  }

  @Test
  void noAnswerReachesTheSuccessorOfADeletedNotebook() {
    assertThat(new Story().archive(SEAL, entry("COUNTED", "t1", 2, 1, N1, N1), SEAL).broken())
        .containsExactly(DELETED_MEANS_GONE);
    assertThat(new Story().archive(SEAL, entry("PRINTED", "t1", 2, 0, N1), SEAL).broken())
        .containsExactly(DELETED_MEANS_GONE);
  }

  @Test
  void theAnswerToACallIsHandledExactlyOnce() {
    assertThat(new Story().archive(PRINTED_4).broken()).containsExactly(CALLS);
    assertThat(new Story().archive(PRINTED_4, PRINTED_4, PRINTED_4).broken())
        .containsExactly(CALLS);
  }

  @Test
  void theCallOfADeletedNotebookStillArrives() {
    assertThat(new Story().without(120).broken()).containsExactly(CALLS);
  }

  @Test
  void aCallHasOneKeyOfItsOwn() {
    assertThat(new Story().print(800, "k4", N4).broken()).isEmpty();
    assertThat(new Story().print(800, "k9", N4).broken()).containsExactly(CALLS);
    assertThat(new Story().without(420).print(420, "k3", N4).broken()).containsExactly(CALLS);
  }

  @Test
  void aLostWriteMakesNoCall() {
    assertThat(new Story().print(800, "k9", note("t9", "c", 1)).broken())
        .containsExactly(NO_LOST_EFFECT);
  }

  @Test
  void valuesSurviveMessagesQuestionsAndCalls() {
    assertThat(
            new Story()
                .archive(entry("WRITE", "t4", 1, 0, N4), entry("WRITE", "t4", 1, 0, SPOILT))
                .broken())
        .containsExactly(VALUES);
    assertThat(new Story().archive(COUNTED_4, entry("COUNTED", "t4", 2, 3, N4, SPOILT)).broken())
        .containsExactly(VALUES);
    assertThat(new Story().archive(PRINTED_4, entry("PRINTED", "t4", 2, 0, SPOILT)).broken())
        .containsExactly(VALUES);
    assertThat(new Story().print(800, "k4", SPOILT).broken()).containsExactly(VALUES);
  }
}
