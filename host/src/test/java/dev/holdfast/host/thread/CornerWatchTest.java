package dev.holdfast.host.thread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class CornerWatchTest {
  @Test
  void theCornerIsTakenOnceMostOfItsCoresNeitherIdleNorRunNiceThreads() {
    var watch =
        new CornerWatch(BitSet.valueOf(new long[] {0b1110}), BitSet.valueOf(new long[] {0b1111}));

    assertThat(watch.isTaken(times("0 0 0 0", "0 0 0 0", "0 0 0 0"))).as("at first").isFalse();
    assertThat(watch.isTaken(times("20 0 0 0", "0 20 0 0", "0 0 10 10"))).as("one").isFalse();
    assertThat(watch.isTaken(times("40 0 0 0", "19 21 0 0", "0 0 10 30"))).as("two").isTrue();
    assertThat(watch.isTaken(times("40 0 0 20", "19 21 0 20", "0 0 10 50"))).isFalse();
  }

  @Test
  void onlyACorneredThreadIsLetOutAndCalledBack() {
    int thread = Precedence.currentThreadId();
    BitSet allowed = Kernel.coresOf(thread);
    assumeThat(allowed.cardinality()).isGreaterThan(1);
    BitSet corner = allowed.get(0, allowed.length() - 1);
    var watch = new CornerWatch(corner, allowed);
    try {
      watch.letOut(thread);
      watch.callBack(thread);
      assertThat(Kernel.coresOf(thread)).isEqualTo(allowed);

      Kernel.setCores(thread, corner);
      watch.letOut(thread);
      assertThat(Kernel.coresOf(thread)).isEqualTo(allowed);
      watch.callBack(thread);
      assertThat(Kernel.coresOf(thread)).isEqualTo(corner);
    } finally {
      Kernel.setCores(thread, allowed);
    }
  }

  /** Each has a core's ticks as user, nice, system and idle. The first core is always busy. */
  private static List<String> times(String second, String third, String fourth) {
    return List.of(
        "cpu  9 9 9 9 0",
        "cpu0 99 0 0 0 0",
        "cpu1 " + second + " 0",
        "cpu2 " + third + " 0",
        "cpu3 " + fourth + " 0",
        "intr 1 2 3");
  }
}
