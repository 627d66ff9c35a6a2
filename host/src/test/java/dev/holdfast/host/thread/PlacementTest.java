package dev.holdfast.host.thread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class PlacementTest {
  private final BitSet allowed = Placement.allowedCores();
  private final int first = allowed.nextSetBit(0);
  private final BitSet theFirst = cores(first);
  private final BitSet theOthers = allowed.get(0, allowed.length());
  private final CompletableFuture<Void> over = new CompletableFuture<>();

  PlacementTest() {
    theOthers.clear(first);
  }

  @AfterEach
  void sendAllHome() {
    Placement.arrange(new BitSet(), Map.of());
    over.complete(null);
  }

  @Test
  void threadsLeaveAFullCoreAndEachGoesBackToItsOwnHome() {
    assumeTrue(allowed.cardinality() >= 2);
    int anywhere = startThread(() -> {});
    int confined = startThread(() -> Placement.setHome(Kernel.THIS_THREAD, theFirst));

    Placement.arrange(theFirst, Map.of());
    assertThat(Kernel.coresOf(anywhere)).isEqualTo(theOthers);
    assertThat(Kernel.coresOf(confined)).isEqualTo(theOthers);
    assertThat(Placement.allowedCores()).isEqualTo(allowed);

    Placement.arrange(new BitSet(), Map.of());
    assertThat(Kernel.coresOf(anywhere)).isEqualTo(allowed);
    assertThat(Kernel.coresOf(confined)).isEqualTo(theFirst);
  }

  @Test
  void soDoThoseThatBeginMeanwhile() {
    assumeTrue(allowed.cardinality() >= 2);
    Placement.arrange(theFirst, Map.of());
    int anywhere = startThread(() -> {});
    int confined = startThread(() -> Placement.setHome(Kernel.THIS_THREAD, theFirst));
    assertThat(Kernel.coresOf(confined)).isEqualTo(theOthers);

    Placement.arrange(new BitSet(), Map.of());

    assertThat(Kernel.coresOf(anywhere)).isEqualTo(allowed);
    assertThat(Kernel.coresOf(confined)).isEqualTo(theFirst);
  }

  @Test
  void aKeptCoreIsItsKeepersAloneEvenIfThatStartsAThread() {
    assumeTrue(allowed.cardinality() >= 2);
    int keeper = Precedence.currentThreadId();
    Placement.arrange(new BitSet(), Map.of(keeper, first));
    int child = startThread(() -> {});

    Placement.arrange(new BitSet(), Map.of(keeper, first));

    assertThat(Kernel.coresOf(keeper)).isEqualTo(theFirst);
    assertThat(Threads.lastCoreOf(keeper)).contains(first);
    assertThat(Kernel.coresOf(child)).isEqualTo(theOthers);
  }

  @Test
  void aThreadStaysAtHomeWhileHalfOfThatIsLeft() {
    BitSet all = cores(0, 1, 2, 3, 4, 5);

    assertThat(Placement.leftOf(cores(2, 3, 4, 5), all, cores(4, 5))).isEqualTo(cores(2, 3));
    assertThat(Placement.leftOf(cores(3, 4, 5), all, cores(4, 5))).isEqualTo(cores(0, 1, 2, 3));
  }

  private int startThread(Runnable atFirst) {
    var id = new CompletableFuture<Integer>();
    Errands.start(
        "placed",
        () -> {
          atFirst.run();
          id.complete(Precedence.currentThreadId());
          over.join();
        });
    return id.join();
  }

  private static BitSet cores(int... numbers) {
    return IntStream.of(numbers).collect(BitSet::new, BitSet::set, BitSet::or);
  }
}
