package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;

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

  @Test
  void norIfNoOtherIsAnswered() {
    assertThat(hangUps.isToBlame("/charges")).isFalse();
    assertThat(hangUps.isToBlame("/charges")).isFalse();
    hangUps.onAnswer("/charges");

    assertThat(hangUps.isToBlame("/charges")).isFalse();
    assertThat(hangUps.isToBlame("/charges")).isFalse();
  }
}
