package dev.holdfast.host.thread;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class InterruptsTest {
  /** Two cores are offline. */
  private static final String CORES = "     CPU0  CPU1  CPU2  CPU3  CPU4  CPU5  CPU8  CPU9";

  private static final String TIMER = "LOC: 9000000 1 1 1 1 1 1 1   Local timer interrupts";

  @Test
  void aDiskWithOneQueueSinglesOutItsCore() {
    var table =
        List.of(
            CORES,
            " 26:  0  310  0  0  0  0  0      0  IO-APIC   4-edge   ttyS0",
            " 36:  0    0  0  0  0  0  0  92100  PCI-MSIX  1-edge   virtio1-req.0",
            TIMER,
            "ERR:  0");

    assertThat(Interrupts.busiestCores(table).stream()).containsExactly(9);
  }

  @Test
  void interruptsThatAreSpreadSingleOutNone() {
    var table = List.of(CORES, " 40:  900  300  200  250  100  310  280  150  nvme0", TIMER);

    assertThat(Interrupts.busiestCores(table).stream()).isEmpty();
  }

  @Test
  void norDoesAMachineThatShowsNoDevice() {
    assertThat(Interrupts.busiestCores(List.of(CORES, TIMER)).stream()).isEmpty();
  }
}
