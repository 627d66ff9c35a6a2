package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class NativeHeapTest {
  /** Blocks that stay keep the C library from giving back those between them, as in a cache. */
  @Test
  void whatIsFreedBetweenBlocksThatStayIsGivenBack() throws IOException {
    var heap = new NativeHeap();
    try (var kept = Arena.ofConfined()) {
      try (var freed = Arena.ofConfined()) {
        for (int i = 1; i <= 8192; i++) {
          (i % 64 == 0 ? kept : freed).allocate(32 << 10).fill((byte) 1);
        }
      }
      long before = NativeHeap.residentBytes();

      heap.trimIfGrown();

      assertThat(before - NativeHeap.residentBytes()).isGreaterThan(128 << 20);
    }
  }
}
