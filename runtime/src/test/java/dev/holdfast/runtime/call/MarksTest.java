package dev.holdfast.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.call.Marks.Id;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class MarksTest {
  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aBacklogStaysUntriedHoweverManyCallsGoAheadOfIt() {
    var waiting = new Id(1, 100);
    Marks marks = Marks.NONE.withMark(1, 0);
    for (int number = 10_000; number < 11_000; number++) {
      marks = marks.withAhead(new Id(1, number));
    }
    assertThat(marks.isUntried(waiting)).isTrue();

    for (int number = 11_000; number < 12_000; number++) {
      marks = marks.withAhead(new Id(1, number));
    }

    assertThat(marks.isUntried(waiting)).as("the known bug").isFalse();
    Assumptions.abort("known bug: journal/bugs/a-sale-used-up-the-exceptions.md");
  }
}
