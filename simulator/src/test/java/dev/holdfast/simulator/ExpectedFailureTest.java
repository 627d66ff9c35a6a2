package dev.holdfast.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  void aBugThatStillShowsIsNamedAndFailsNoBuild() {
    assertThatThrownBy(() -> expectThrowing(new AssertionError("a hold was lost")))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContainingAll("lost-hold", "a hold was lost");
  }

  @Test
  void aMarkedTestThatPassesFailsTheBuild() {
    assertThatThrownBy(() -> ExpectedFailure.expect("lost-hold", () -> null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("Remove its mark");
  }

  @Test
  void soDoesOneThatIsBroken() {
    assertThatThrownBy(() -> expectThrowing(new IllegalStateException()))
        .isInstanceOf(IllegalStateException.class);
  }

  private static void expectThrowing(Throwable thrown) throws Throwable {
    ExpectedFailure.expect(
        "lost-hold",
        () -> {
          throw thrown;
        });
  }
}
