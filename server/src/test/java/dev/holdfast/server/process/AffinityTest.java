package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.BitSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class AffinityTest {
  private static final Callable<BitSet> OWN_CORES = () -> Kernel.coresOf(Kernel.THIS_THREAD);

  private final BitSet allowed = Affinity.allowedCores();
  private final ExecutorService ordinary = Executors.newSingleThreadExecutor();
  private final ExecutorService bulk = Executors.newSingleThreadExecutor();

  @AfterEach
  void end() {
    Affinity.avoid(new BitSet());
    ordinary.close();
    bulk.close();
  }

  @Test
  void bulkWorkGetsTheLastOfTheAllowedCoresAndOnASmallHostAllOfThem() {
    assertThat(Affinity.bulkCoresOf(cores(0, 32))).isEqualTo(cores(20, 32));
    assertThat(Affinity.bulkCoresOf(cores(64, 80))).isEqualTo(cores(74, 80));
    assertThat(Affinity.bulkCoresOf(cores(0, 8))).isEqualTo(cores(4, 8));
    assertThat(Affinity.bulkCoresOf(cores(0, 7))).isEqualTo(cores(0, 7));
  }

  @Test
  void everyThreadLeavesAnAvoidedCoreAndGetsItBackAfterwards() throws Exception {
    assumeThat(allowed.cardinality()).isGreaterThan(1);
    int last = allowed.length() - 1;
    ordinary.submit(OWN_CORES).get();
    bulk.submit(() -> Affinity.keepToBulkCores(Kernel.THIS_THREAD)).get();

    Affinity.avoid(cores(last, last + 1));

    assertThat(ordinary.submit(OWN_CORES).get()).isEqualTo(allowed.get(0, last));
    assertThat(bulk.submit(OWN_CORES).get()).isEqualTo(Affinity.bulkCoresOf(allowed).get(0, last));

    Affinity.avoid(new BitSet());

    assertThat(ordinary.submit(OWN_CORES).get()).isEqualTo(allowed);
    assertThat(bulk.submit(OWN_CORES).get()).isEqualTo(Affinity.bulkCoresOf(allowed));
  }

  @Test
  void aThreadThatLeavesItsCoreKeepsAllOfItsCores() throws Exception {
    assumeThat(allowed.cardinality()).isGreaterThan(1);
    Callable<Integer> moves =
        () -> {
          int moved = 0;
          for (int i = 0; i < 40; i++) {
            int before = Kernel.currentCore();
            Affinity.leaveCore();
            moved += Kernel.currentCore() == before ? 0 : 1;
          }
          return moved;
        };

    // Linux is free to move it back at once, but seldom does.
    assertThat(ordinary.submit(moves).get()).isGreaterThan(20);
    assertThat(ordinary.submit(OWN_CORES).get()).isEqualTo(allowed);
  }

  @Test
  void theKernelCountsAThreadsSleeps() throws Exception {
    long before = Kernel.sleeps();

    for (int i = 0; i < 5; i++) {
      Thread.sleep(20);
    }

    assertThat(before).isNotNegative().isLessThan(Kernel.sleeps());
  }

  static BitSet cores(int from, int to) {
    var cores = new BitSet();
    cores.set(from, to);
    return cores;
  }
}
