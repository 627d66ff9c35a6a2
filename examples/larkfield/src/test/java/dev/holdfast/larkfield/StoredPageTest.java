package dev.holdfast.larkfield;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoredPageTest {
  @Test
  void aPageReadsBackHoweverManyOfItsSeatsAreHeld() {
    var random = new Random(1);
    var page = new SeatMap(new byte[StoredPage.MAP_BYTES]);
    for (int change = 0; change < 3_000; change++) {
      boolean holds = random.nextInt(6_000) < change;
      page.set(
          random.nextInt(StoredPage.SEATS),
          holds ? SeatState.HELD : random.nextBoolean() ? SeatState.SOLD : SeatState.FREE);

      byte[] stored = StoredPage.write(page.bytes());

      assertThat(stored).hasSize(Math.min(32 + page.held(), 64));
      SeatMap read = StoredPage.read(stored);
      assertThat(read.bytes()).isEqualTo(page.bytes());
      assertThat(List.of(read.held(), read.sold())).containsExactly(page.held(), page.sold());
    }
    assertThat(page.held()).isGreaterThan(32);
  }
}
