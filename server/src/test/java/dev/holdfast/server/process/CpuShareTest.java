package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The process may run on four of eight cores, and the other four are full. */
class CpuShareTest {
  private static final List<String> STATUS = List.of("Name:\tjava", "Cpus_allowed_list:\t0,2-4");

  @ParameterizedTest
  @CsvSource({
    "idle, 0, 100, 0, 1",
    "filled by this node, 100, 0, 0, 1",
    "an owner beside another process, 45, 0, 0, 0.45",
    "a follower beside it, 15, 30, 0, 0.45",
    "an owner whose host steals, 50, 0, 50, 0.5",
    "a follower whose host steals as much of what it asks for, 20, 60, 20, 0.5",
    "an idle machine whose few wishes wait, 1, 98, 1, 0.96"
  })
  void theShareIsTheSameWhateverTheNodeUsesItself(
      String what, int own, int idle, int stolen, double share) {
    assertThat(afterASecond(4, own, idle, stolen)).as(what).isCloseTo(share, within(0.01));
  }

  @Test
  void aContainerLosesNothingWhileItsQuotaIsFree() {
    assertThat(afterASecond(2, 20, 40, 0)).isEqualTo(1);
  }

  @Test
  void aSandboxThatShowsNoTimesLosesNothing() {
    var meter = new CpuShare(CpuShare.coresIn(STATUS), 4);
    meter.onReading(lines(0, 0), 0, 0);

    assertThat(meter.onReading(lines(0, 0), 1, 1)).isEqualTo(1);
  }

  /** Takes each core's hundredths of that second. */
  private static double afterASecond(int processors, int own, int idle, int stolen) {
    var meter = new CpuShare(CpuShare.coresIn(STATUS), processors);
    meter.onReading(lines(500, 0), 10, 2);
    return meter.onReading(lines(500 + idle, stolen), 11, 2 + 4 * own / 100.0);
  }

  private static List<String> lines(int idle, int stolen) {
    return IntStream.range(0, 8)
        .mapToObj(core ->
            List.of(0, 2, 3, 4).contains(core)
                ? "cpu%d 7 0 7 %d 0 0 0 %d 0 0".formatted(core, idle, stolen)
                : "cpu%d 7 0 7 0 0 0 0 0 0 0".formatted(core))
        .toList();
  }
}
