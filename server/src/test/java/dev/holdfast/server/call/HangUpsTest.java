package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import org.junit.jupiter.api.Test;

class HangUpsTest {
  private final HangUps hangUps = new HangUps();

  @Test
  void aPathThatIsClosedAgainWhileAnotherIsAnsweredIsToBlame() {
    hangUps.onAnswer("/charges");

    assertThat(hangUps.isToBlame("/refunds/a1?try=x")).isFalse();
    assertThat(hangUps.isToBlame("/refunds/b2")).isTrue();
  }

  @Test
  void butNotOnceItHasBeenAnsweredItself() {
    assertThat(hangUps.isToBlame("/refunds")).isFalse();
    hangUps.onAnswer("/refunds");
    hangUps.onAnswer("/charges");

    assertThat(hangUps.isToBlame("/refunds")).isFalse();
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void hangUpsOnSomeCallsOfThePathThatIsAnsweredSlowNoDial() {
    for (int i = 0; i < 100; i++) {
      hangUps.onAnswer("/charges");
      assertThat(hangUps.isToBlame("/charges")).as("the bug still shows").isFalse();
    }
    abort("known bug: journal/bugs/dropped-refunds-slowed-the-dials.md");
  }

  @Test
  void norIfNoOtherIsAnswered() {
    assertThat(hangUps.isToBlame("/charges")).isFalse();
    assertThat(hangUps.isToBlame("/charges")).isFalse();
    hangUps.onAnswer("/charges");

    assertThat(hangUps.isToBlame("/charges")).isFalse();
    assertThat(hangUps.isToBlame("/charges")).isFalse();
  }
}
