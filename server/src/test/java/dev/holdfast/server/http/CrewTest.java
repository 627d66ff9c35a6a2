package dev.holdfast.server.http;

import static dev.holdfast.server.http.LoadGauge.REPORT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.http.LoadGauge.Load;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CrewTest {
  private final Crew crew = new Crew(4, 0);
  private long now;

  @Test
  void aSteadyLoadIsDrawnOntoAsFewThreadsAsCarryItEasily() {
    assertThat(atWork()).isEqualTo(4);
    work(50, 0.2);
    assertThat(atWork()).isEqualTo(2);
    work(50, 0.1);
    assertThat(atWork()).isOne();
  }

  @Test
  void oneReportOfPressureSpreadsTheLoadAtOnceAndUntilAWholeSecondIsCalm() {
    work(49, 0.1);
    work(1, 0.9);
    assertThat(atWork()).isEqualTo(4);
    work(20, 0.1);
    assertThat(atWork()).isEqualTo(4);
    work(30, 0.1);
    assertThat(atWork()).isOne();
  }

  @Test
  void anIdleServerStandsSpreadOut() {
    work(50, 0.1);
    work(50, 0.001);
    assertThat(atWork()).isEqualTo(4);
  }

  @Test
  void aSurgeNeverLooksSmallEnoughForTheLoop() {
    IntStream.range(0, 10_000).forEach(_ -> crew.onRefusal());
    work(25, 0.1);
    assertThat(crew.cores()).isInfinite();

    work(25, 0.1);
    assertThat(crew.cores()).isLessThan(0.5);
  }

  /** Reports a share of a core for each of the four threads, whichever of them really had it. */
  private void work(int reports, double share) {
    for (int i = 0; i < reports; i++) {
      now += REPORT_NANOS;
      for (int thread = 0; thread < 4; thread++) {
        crew.report(new Load((long) (share * REPORT_NANOS), REPORT_NANOS, 1, false), now);
      }
    }
  }

  private long atWork() {
    return IntStream.range(0, 100).map(crew::threadFor).distinct().count();
  }
}
