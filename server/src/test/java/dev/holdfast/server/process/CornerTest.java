package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class CornerTest {
  @Test
  void theCornerIsTheLastOfTheCoresThatAreAllowed() {
    assertThat(Corner.of(cores(0, 32), 4)).isEqualTo(cores(20, 32));
    assertThat(Corner.of(cores(64, 80), 4)).isEqualTo(cores(74, 80));
  }

  @Test
  void itHasACoreForEachThreadAndOnASmallHostAllOfThem() {
    assertThat(Corner.of(cores(0, 8), 4)).isEqualTo(cores(4, 8));
    assertThat(Corner.of(cores(0, 8), 9)).isEqualTo(cores(0, 8));
    assertThat(Corner.of(cores(0, 7), 1)).isEqualTo(cores(0, 7));
  }

  private static BitSet cores(int from, int to) {
    var cores = new BitSet();
    cores.set(from, to);
    return cores;
  }
}
