package dev.holdfast.replication.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Entry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskRoomTest {
  private static final List<Entry> MEBIBYTE = List.of(new Entry(1, new byte[1 << 20]));

  private boolean isFull = true;
  private final DiskRoom room = new DiskRoom(_ -> !isFull, () -> isFull);

  @Test
  void aFullDiskTakesSixteenMebibytesThatBringItsCopiesUpToDateAndThenNotAByte() {
    assertThat(mebibytesTaken()).isEqualTo(16);
    assertThat(room.take(List.of(new Entry(1, new byte[1])), true)).isFalse();
  }

  @Test
  void itTakesNothingOfABacklog() {
    assertThat(room.take(MEBIBYTE, false)).isFalse();
  }

  @Test
  void itMayOverdrawAgainOnceItHasHadRoom() {
    assertThat(mebibytesTaken()).isEqualTo(16);
    isFull = false;
    assertThat(room.hasRoomForEntries()).isTrue();
    isFull = true;

    assertThat(mebibytesTaken()).isEqualTo(16);
  }

  private long mebibytesTaken() {
    return IntStream.range(0, 100).filter(_ -> room.take(MEBIBYTE, true)).count();
  }
}
