package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class NativeHeapTest {
  @Test
  void whatIsFreedBetweenBlocksThatStayIsGivenBack() throws IOException {
    assertThat(bytesGivenBack(new NativeHeap(8L << 30), false)).isGreaterThan(128 << 20);
  }

  @Test
  void aBusyNodeKeepsItUnlessItIsMuchBesideItsHeap() throws IOException {
    assertThat(bytesGivenBack(new NativeHeap(8L << 30), true)).isLessThan(128 << 20);
    assertThat(bytesGivenBack(new NativeHeap(1L << 30), true)).isGreaterThan(128 << 20);
  }

  /** Blocks that stay keep the C library from giving back those between them, as in a cache. */
  private static long bytesGivenBack(NativeHeap heap, boolean isBusy) throws IOException {
    try (var kept = Arena.ofConfined()) {
      try (var freed = Arena.ofConfined()) {
        for (int i = 1; i <= 8192; i++) {
          (i % 64 == 0 ? kept : freed).allocate(32 << 10).fill((byte) 1);
        }
      }
      long before = NativeHeap.residentBytes();
      heap.trimIfGrown(isBusy);
      return before - NativeHeap.residentBytes();
    } finally {
      NativeHeap.trim();
    }
  }
}
