package dev.holdfast.runtime.containment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import org.junit.jupiter.api.Test;

class BulkheadTest {
  private final Bulkhead bulkhead = new Bulkhead(Limits.DEFAULTS);

  @Test
  void handlersThatNeverReturnLeaveRoomForOneThatDoes() {
    int taken = 0;
    for (int handler = 0; handler < 10; handler++) {
      while (bulkhead.enter("blocks " + handler, true, 0, false) != null) {
        taken++;
      }
    }

    assertThat(taken).isLessThan(Limits.TURNS_AT_ONCE_MAX);
    for (int turn = 0; turn < 100_000; turn++) {
      Bulkhead.Place place = bulkhead.enter("returns", true, 10_000, false);
      assertThat(place).isNotNull();
      place.leave();
    }
  }

  @Test
  void whileWorkersSpinAHandlerGetsOnlyAFewThreads() {
    int taken = 0;
    while (bulkhead.enter("spins", true, 0, true) != null) {
      taken++;
    }

    assertThat(taken).isEqualTo(16);
    assertThat(bulkhead.enter("returns", true, 0, true)).isNotNull();
  }
}
