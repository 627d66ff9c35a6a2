package dev.holdfast.runtime.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import org.junit.jupiter.api.Test;

class BulkheadTest {
  private final Bulkhead bulkhead = new Bulkhead(1 << 20);

  @Test
  void handlersThatNeverReturnLeaveRoomForOneThatDoes() {
    int taken = 0;
    for (int handler = 0; handler < 10; handler++) {
      while (bulkhead.enter("blocks " + handler, 0, false)) {
        taken++;
      }
    }

    assertThat(taken).isLessThan(Limits.TURNS_AT_ONCE_MAX);
    for (int turn = 0; turn < 100_000; turn++) {
      assertThat(bulkhead.enter("returns", 0, false)).isTrue();
      bulkhead.leave("returns", 0);
    }
  }

  @Test
  void whileWorkersSpinAHandlerGetsOnlyAFewThreads() {
    int taken = 0;
    while (bulkhead.enter("spins", 0, true)) {
      taken++;
    }

    assertThat(taken).isEqualTo(16);
    assertThat(bulkhead.enter("returns", 0, true)).isTrue();
  }
}
