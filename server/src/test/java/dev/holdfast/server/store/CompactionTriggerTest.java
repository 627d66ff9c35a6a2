package dev.holdfast.server.store;

import static dev.holdfast.server.store.CompactionTrigger.FEW_TABLES;
import static dev.holdfast.server.store.CompactionTrigger.MANY_TABLES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactionTriggerTest {
  private final CompactionTrigger trigger = new CompactionTrigger();

  @Test
  void aStoreThatWritesMuchAndReadsLittleLetsTablesGather() {
    assertThat(afterAMinuteOf(100_000, 500)).isEqualTo(MANY_TABLES);
  }

  @Test
  void itCompactsOnceItIsReadOften() {
    afterAMinuteOf(100_000, 500);
    assertThat(afterAMinuteOf(100_000, 5_000)).isEqualTo(FEW_TABLES);
  }

  @Test
  void itCompactsOnceItIsQuiet() {
    afterAMinuteOf(100_000, 500);
    assertThat(afterAMinuteOf(0, 0)).isEqualTo(FEW_TABLES);
  }

  private int afterAMinuteOf(int rowsPerSecond, int readsPerSecond) {
    int tables = 0;
    for (int second = 0; second < 60; second++) {
      trigger.onWritten(second % 4 == 0 ? 4 * rowsPerSecond : 0);
      IntStream.range(0, readsPerSecond).forEach(_ -> trigger.onRead());
      tables = trigger.review();
    }
    return tables;
  }
}
