package dev.holdfast.runtime.object.containment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Assumptions;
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

  /** A node halts once 16 turns that were given up still spin. */
  @Test
  void spinnersThatCannotBeStoppedAreLentOnlyEightPlacesAmongAllHandlers() {
    int lent = 0;
    for (int i = 0; i < 1000; i++) {
      String handler = "spins " + i % 3;
      if (bulkhead.enter(handler, true, 0, true) == null) {
        var object = new ObjectAddress("thing", "x" + i);
        Bulkhead.Place place = bulkhead.pass(handler, object, true, TimeUnit.SECONDS.toNanos(i));
        lent += place != null && place.isLent() ? 1 : 0;
      }
    }

    assertThat(lent).isEqualTo(8);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void andTheirHandlerStillServesOtherObjects() {
    long nowNanos = 0;
    for (int i = 0; i < 200; i++) {
      nowNanos += TimeUnit.SECONDS.toNanos(2);
      if (bulkhead.enter("spins", true, 0, true) == null) {
        var _ = bulkhead.pass("spins", new ObjectAddress("thing", "x" + i), true, nowNanos);
      }
    }

    var innocent = new ObjectAddress("thing", "innocent");
    assertThat(bulkhead.pass("spins", innocent, true, 2 * nowNanos))
        .as("the known bug is gone")
        .isNull();
    Assumptions.abort("known bug: journal/bugs/088-spinning-turns-shut-a-route.md");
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
