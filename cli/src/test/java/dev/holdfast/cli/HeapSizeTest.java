package dev.holdfast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizeTest {
  @ParameterizedTest
  @CsvSource({
    "131072, 32, 8192",
    "32768, 8, 4096",
    "131072, 2, 2048",
    "16384, 16, 2048",
    "4096, 1, 2048",
    "1792, 32, 1024"
  })
  void aNodesHeapFollowsItsMemoryAndItsCores(long memoryMib, int cores, long heapMib) {
    assertThat(HeapSize.ofNode(memoryMib, cores).mebibytes()).isEqualTo(heapMib);
  }

  @ParameterizedTest
  @CsvSource({
    "4, 98304, 32, 6144",
    "3, 16384, 8, 2048",
    "4, 7168, 8, 1024",
    "64, 114688, 32, 1024",
    "64, 8192, 4, 256"
  })
  void aLocalClusterSharesTheMachineOut(int nodes, long memoryMib, int cores, long heapMib) {
    assertThat(HeapSize.sharedBy(nodes, memoryMib, cores).mebibytes()).isEqualTo(heapMib);
  }

  @Test
  void onlyANodeWithCoresToSpareTouchesMostOfItsHeap() {
    HeapSize heap = HeapSize.parse("2G");

    assertThat(heap.nodeFlags(8))
        .containsExactly("-Xmx2048m", "-Xms1792m", "-XX:SoftMaxHeapSize=1792m")
        .isEqualTo(heap.sharedFlags(3, 12));
    assertThat(heap.nodeFlags(7))
        .containsExactly("-Xmx2048m", "-XX:InitialHeapSize=1024m", "-XX:SoftMaxHeapSize=1792m");
    assertThat(heap.sharedFlags(3, 11))
        .containsExactly("-Xmx2048m", "-Xms1024m", "-XX:SoftMaxHeapSize=1024m");
  }
}
