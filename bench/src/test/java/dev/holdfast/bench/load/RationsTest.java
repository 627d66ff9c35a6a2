package dev.holdfast.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RationsTest {
  private final Rations rations = new Rations(3, 2);

  @Test
  void aSwampedShowWaitsInOrderAndHoldsUpNoOther() {
    Call first = call(1);
    Call third = call(1);
    assertThat(rations.take(first) && rations.take(call(1))).isTrue();

    assertThat(rations.take(third)).isFalse();
    assertThat(rations.take(call(1))).isFalse();
    assertThat(rations.take(call(2))).isTrue();
    assertThat(rations.giveBack(first)).isSameAs(third);
    assertThat(rations.remove(_ -> true)).hasSize(1);
    assertThat(rations.giveBack(third)).isNull();
    assertThat(rations.take(call(1))).isTrue();
  }

  private static Call call(int show) {
    return new Call(new Request.ReadSeat(show, 0), 0, true, 0);
  }
}
