package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.loop.Linger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LingersTest {
  private static final long MILLISECOND = 1_000_000;

  /** So long that no linger is left to sleep. */
  private static final long LONG_BURST_NANOS = 1000 * MILLISECOND;

  private long now;
  private int inHand = 1000;
  private boolean isShortOfCpu;
  private Lingers lingers = new Lingers(32, () -> now);
  private Linger loop = lingers.ofLoop(() -> inHand, () -> isShortOfCpu);
  private Linger http = lingers.ofHttpThread(() -> inHand);

  @ParameterizedTest
  @CsvSource({
    "1, 50, 2000, 1000",
    "2, 50, 2000, 500",
    "4, 50, 250, 250",
    "8, 6, 125, 125",
    "8, 20, 250, 250",
    "32, 50, 375, 375"
  })
  void aCrowdWaitsByTheHostsCoresAndTheRateOfItsClients(
      int cores, int requestsPerMilli, long loopMicros, long httpMicros) {
    lingers = new Lingers(cores, () -> now);
    loop = lingers.ofLoop(() -> inHand, () -> isShortOfCpu);
    http = lingers.ofHttpThread(() -> inHand);

    serveForASecond(requestsPerMilli);

    assertThat(microsOf(loop)).isEqualTo(loopMicros);
    assertThat(microsOf(http)).isEqualTo(httpMicros);
  }

  @Test
  void aLoneRequestWaitsOnNoThreadHoweverQuicklyTheNextFollows() {
    inHand = 1;

    serveForASecond(50);

    assertThat(loop.nanos()).isZero();
    assertThat(http.nanos()).isZero();
  }

  @Test
  void theLongerWaitEndsWithTheFloodThoughManyRequestsAreStillInHand() {
    serveForASecond(50);
    serveForASecond(1);

    assertThat(microsOf(loop)).isEqualTo(125);
  }

  @ParameterizedTest
  @CsvSource({"20, 125", "250, 1000", "4000, 2000"})
  void aHostThatIsShortOfCpuLingersByItsRequestsInHandUntilItNoLongerIs(int requests, long micros) {
    inHand = requests;
    isShortOfCpu = true;

    serveForASecond(5);
    assertThat(microsOf(loop)).isEqualTo(micros);
    assertThat(microsOf(http)).isEqualTo(micros);

    isShortOfCpu = false;
    serveForASecond(5);
    assertThat(microsOf(loop)).isEqualTo(125);
  }

  private void serveForASecond(int requestsPerMilli) {
    for (int millis = 0; millis < 1000; millis++) {
      for (int i = 0; i < requestsPerMilli; i++) {
        lingers.onRequest();
      }
      now += MILLISECOND;
      loop.after(LONG_BURST_NANOS);
      http.after(LONG_BURST_NANOS);
    }
  }

  private static long microsOf(Linger linger) {
    return Math.round(linger.nanos() / 1000.0);
  }
}
