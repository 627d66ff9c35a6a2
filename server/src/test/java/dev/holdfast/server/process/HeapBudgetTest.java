package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Settings;
import dev.holdfast.runtime.port.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapBudgetTest {
  @ParameterizedTest
  @ValueSource(longs = {256, 2048, 32_768})
  void theSharesLeaveAThirdOfTheHeapFreeAndTheirOverdraftsAnEighth(long mebibytes) {
    var heap = new HeapBudget(mebibytes << 20);
    Settings settings = heap.fit(Settings.DEFAULTS);
    Limits limits = heap.fit(Limits.DEFAULTS);

    long bounds =
        heap.bytes(HeapBudget.Share.REPAIR)
            + Settings.FULL_SHARDS_MAX * settings.unappliedBytesMax()
            + limits.nodeCacheBytes()
            + 2 * limits.nodeWaitingBytes()
            + limits.nodeWindowBytes()
            + limits.nodeViewBytes()
            + heap.bytes(HeapBudget.Share.STORE_GENERATIONS)
            + heap.bytes(HeapBudget.Share.HTTP)
            + heap.bytes(HeapBudget.Share.CONNECTIONS);

    assertThat(bounds).isBetween(heap.heapBytes() / 2, heap.heapBytes() * 2 / 3);

    // What server/README.md allows beyond the shares.
    long views = limits.nodeViewBytes();
    long busyObjects = 2 * limits.nodeWaitingBytes();
    long repliesBesideFullMailboxes = limits.nodeWaitingBytes();
    long answers = limits.nodeAnswerBytes();
    long tls = heap.bytes(HeapBudget.Share.CONNECTIONS);
    assertThat(bounds + views + busyObjects + repliesBesideFullMailboxes + answers + tls)
        .isLessThanOrEqualTo(heap.heapBytes() * 7 / 8);
  }

  @Test
  void theDefaultHeapHasRoomForAsManyClientsAsTwentyThousandFilesAllow() {
    assertThat(new HeapBudget(2048L << 20).connectionsMax()).isGreaterThan(20_000);
  }
}
