package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SparesTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private final Spares spares = new Spares(0);

  @Test
  void aSteadyLoadNeedsAQuarterMore() {
    spares.onLoad(200, 0);

    assertThat(spares.placesNeeded(5 * SECOND)).isEqualTo(250);
  }

  @Test
  void aLullGivesLittleAwayAndALongOneAllButAFew() {
    spares.onLoad(200, 0);
    spares.onLoad(0, 5 * SECOND);

    assertThat(spares.placesNeeded(5 * SECOND + SECOND / 10)).isEqualTo(225);
    assertThat(spares.placesNeeded(7 * SECOND)).isEqualTo(4);
  }

  @Test
  void aBurstKeepsLittleOnceItIsOver() {
    spares.onLoad(100, 0);
    spares.onLoad(500, 5 * SECOND);
    assertThat(spares.placesNeeded(5 * SECOND)).isEqualTo(625);

    spares.onLoad(100, 5 * SECOND + SECOND / 10);
    assertThat(spares.placesNeeded(5 * SECOND + SECOND / 10)).isEqualTo(175);
  }
}
