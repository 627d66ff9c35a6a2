package dev.holdfast.server.process;

import static dev.holdfast.server.process.AffinityTest.cores;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class InterruptMonitorTest {
  private static final BitSet NONE = new BitSet();

  /** The fourth core is offline, so a column's place is not its core's number. */
  private static final BitSet ONLINE = BitSet.valueOf(new long[] {0b1_1111_0111});

  private final InterruptMonitor monitor = new InterruptMonitor();

  @Test
  void theCoreOfADiskWithOneQueueIsAvoidedUntilItsInterruptsGoElsewhere() {
    assertThat(monitor.update(disk(0, 0, 0, 0, 0, 0, 0, 900_000), ONLINE)).isEqualTo(cores(8, 9));
    assertThat(monitor.update(disk(9, 0, 0, 0, 0, 0, 0, 900_000), ONLINE))
        .as("after a quiet spell")
        .isEqualTo(cores(8, 9));
    assertThat(monitor.update(disk(9_000, 0, 0, 0, 0, 0, 0, 900_100), ONLINE))
        .isEqualTo(cores(0, 1));
  }

  @Test
  void interruptsThatAreSpreadOutCostNoCore() {
    assertThat(monitor.update(disk(9_000, 3_000, 3_000, 3_000, 0, 0, 3_000, 0), ONLINE))
        .isEqualTo(NONE);
  }

  @Test
  void aProcessWithFewCoresKeepsThemAll() {
    assertThat(monitor.update(disk(0, 0, 0, 0, 0, 0, 0, 900_000), cores(5, 9))).isEqualTo(NONE);
  }

  private static List<String> disk(long... counts) {
    String columns = Arrays.stream(counts).mapToObj("%11d"::formatted).collect(joining());
    return List.of(
        "      CPU0   CPU1   CPU2   CPU4   CPU5   CPU6   CPU7   CPU8   ",
        " 36:" + columns + "  PCI-MSIX-0000:00:02.0   1-edge      virtio1-req.0",
        "LOC:  1  99999999  1  1  1  1  1  1   Local timer interrupts",
        "ERR:  0");
  }
}
