package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.loop.Linger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LingersTest {
  private static final long LONG_BURST_NANOS = 1_000_000_000;

  @ParameterizedTest
  @CsvSource({"1, 2000, 1000", "2, 2000, 500", "4, 250, 250", "8, 375, 375", "32, 375, 375"})
  void aCrowdWaitsForSoManyMicroseconds(int cores, long onLoop, long onHttpThread) {
    var lingers = new Lingers(cores);
    Linger loop = lingers.ofLoop(() -> 1000);

    assertThat(settledMicros(loop)).isEqualTo(onLoop);
    assertThat(settledMicros(lingers.ofHttpThread(loop::nanos, () -> 250))).isEqualTo(onHttpThread);
  }

  @Test
  void aLoneRequestWaitsOnNoThreadEvenBesideACrowd() {
    var lingers = new Lingers(32);

    assertThat(settledMicros(lingers.ofLoop(() -> 1))).isZero();
    assertThat(settledMicros(lingers.ofHttpThread(() -> 375_000, () -> 1))).isZero();
  }

  private static long settledMicros(Linger linger) {
    for (int i = 0; i < 1000; i++) {
      linger.after(LONG_BURST_NANOS);
    }
    return Math.round(linger.nanos() / 1000.0);
  }
}
