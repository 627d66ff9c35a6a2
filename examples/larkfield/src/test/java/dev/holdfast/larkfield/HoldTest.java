package dev.holdfast.larkfield;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HoldTest {
  @Test
  @SuppressWarnings("NullAway") // A stored value gives null for a component that it lacks.
  void aHoldThatWasStoredWithoutATimelineKeepsItsId() {
    var hold = new Hold("b1", new int[] {14}, null, Hold.State.HELD, 7, null, null, null);

    assertThat(hold.id()).isEqualTo("h7");
  }
}
