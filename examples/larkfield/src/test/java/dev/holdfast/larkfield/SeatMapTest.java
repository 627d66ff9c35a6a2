package dev.holdfast.larkfield;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SeatMapTest {
  private final SeatMap map = new SeatMap(new byte[3]);

  @Test
  void aSeatChangesWithoutItsNeighbours() {
    map.set(3, SeatState.SOLD);
    map.set(2, SeatState.SOLD);
    map.set(2, SeatState.HELD);

    assertThat(map.get(1)).isEqualTo(SeatState.FREE);
    assertThat(map.get(2)).isEqualTo(SeatState.HELD);
    assertThat(map.get(3)).isEqualTo(SeatState.SOLD);
    assertThat(map.get(4)).isEqualTo(SeatState.FREE);
  }

  @Test
  void aMapLoadedFromBytesHasTheSameCounts() {
    map.set(3, SeatState.HELD);
    map.set(3, SeatState.SOLD);
    map.set(7, SeatState.SOLD);
    map.set(11, SeatState.HELD);

    var loaded = new SeatMap(map.bytes());

    assertThat(loaded.held()).isEqualTo(map.held()).isEqualTo(1);
    assertThat(loaded.sold()).isEqualTo(map.sold()).isEqualTo(2);
  }

  @Test
  void theLastPageMayBeShort() {
    var whole = new byte[2];
    map.set(0, SeatState.HELD);

    map.copyTo(whole, 1);

    assertThat(whole).containsExactly(0, 1);
  }
}
