package dev.holdfast.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeakWatchTest {
  private long keptBytes;
  private int shortages;
  private final LeakWatch watch = new LeakWatch(() -> keptBytes, () -> shortages);
  private final List<Boolean> heldDuringReloads = new ArrayList<>();

  @Test
  void aLeakThatFillsTheHeapBetweenTwoLooksWaitsForEachReload() throws InterruptedException {
    reviewWithAReloadThatLeaves(0);

    for (int i = 0; i < 2; i++) {
      runShort();
      assertThat(watch.holdsTurns()).isTrue();
      reviewWithAReloadThatLeaves(0);
      assertThat(watch.holdsTurns()).isFalse();
    }

    assertThat(heldDuringReloads).containsExactly(true, true);
  }

  @Test
  void aHeapThatNoReloadEmptiesHoldsTurnsOnlyOnce() throws InterruptedException {
    reviewWithAReloadThatLeaves(0);
    runShort();
    reviewWithAReloadThatLeaves(CheckedThread.HEAP_BYTES);

    runShort();

    assertThat(watch.holdsTurns()).isFalse();
  }

  private void runShort() {
    keptBytes = CheckedThread.HEAP_BYTES;
    shortages++;
  }

  private void reviewWithAReloadThatLeaves(long bytes) throws InterruptedException {
    watch.review(() -> {
      keptBytes = bytes;
      heldDuringReloads.add(watch.holdsTurns());
    });
  }
}
