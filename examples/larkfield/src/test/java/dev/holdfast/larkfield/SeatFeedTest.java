package dev.holdfast.larkfield;

import static dev.holdfast.larkfield.SeatState.FREE;
import static dev.holdfast.larkfield.SeatState.HELD;
import static dev.holdfast.larkfield.SeatState.SOLD;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeatFeedTest {
  @Test
  void anEmptyShowIsTwoBytesHoweverLarge() {
    assertThat(new SeatFeed(new byte[1_000_000]).encodeWhole(0)).containsExactly(0, 0);
  }

  @Test
  void aFewTakenSeatsAreListedByTheirGaps() {
    var feed = new SeatFeed(new byte[100]);
    feed.apply(change(HELD, 3, 2));
    feed.apply(change(SOLD, 40));

    // Seat 40 is (36 << 2) | 2 = 146, which takes two bytes; so does version 300.
    assertThat(feed.encodeWhole(300)).containsExactly(0, 0xAC, 2, 0b1001, 0b0001, 0x92, 1);
  }

  @Test
  void manyTakenSeatsArePackedLowestBitsFirst() {
    var feed = new SeatFeed(new byte[2]);
    feed.apply(change(HELD, 0, 4));
    feed.apply(change(SOLD, 3));

    assertThat(feed.encodeWhole(2)).containsExactly(1, 2, 0b10_00_00_01, 0b01);
  }

  @Test
  void aSeatThatChangedBackIsStillListedAndOnlyOnce() {
    var feed = new SeatFeed(new byte[100]);
    var changes = List.of(change(HELD, 5), change(HELD, 1), change(FREE, 5));
    changes.forEach(feed::apply);

    assertThat(feed.encodeChanges(7, 10, changes)).containsExactly(2, 7, 10, 0b0101, 0b1100);
    assertThat(feed.encodeChanges(9, 10, changes.subList(2, 3))).containsExactly(2, 9, 10, 0b10100);
  }

  @Test
  void seatsFarApartAreInOrderAndEachHasItsLastState() {
    var feed = new SeatFeed(new byte[1_000_000]);
    var changes = List.of(change(HELD, 2048, 1), change(HELD, 0), change(SOLD, 2048));
    changes.forEach(feed::apply);

    // Seat 2048 is (2046 << 2) | 2.
    assertThat(feed.encodeChanges(0, 3, changes)).containsExactly(2, 0, 3, 1, 1, 0xFA, 0x3F);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1_000, 2_048, 2_049, 4_000_000})
  void aWatcherAlwaysHasTheShowsMap(int seats) {
    var random = new Random(seats);
    var feed = new SeatFeed(new byte[Math.ceilDiv(seats, 4)]);
    var show = new byte[seats];
    var watcher = new byte[seats];
    for (int round = 0; round < 40; round++) {
      var changes = new ArrayList<SeatFeed.Change>();
      for (int i = 0; i < 20; i++) {
        int seat = i == 0 ? seats - 1 : random.nextInt(seats);
        show[seat] = (byte) random.nextInt(3);
        changes.add(change(SeatState.ofBits(show[seat]), seat));
      }
      changes.forEach(feed::apply);

      read(round % 4 == 3 ? feed.encodeWhole(1) : feed.encodeChanges(0, 1, changes), watcher);

      assertThat(Arrays.mismatch(watcher, show)).as("the first wrong seat").isEqualTo(-1);
    }
  }

  private static SeatFeed.Change change(SeatState state, int... seats) {
    return SeatFeed.Change.of(seats, state);
  }

  private static void read(byte[] message, byte[] states) {
    var in = ByteBuffer.wrap(message);
    int kind = in.get();
    number(in);
    if (kind == 2) {
      number(in);
    } else {
      Arrays.fill(states, (byte) 0);
    }
    if (kind == 1) {
      assertThat(in.remaining()).isEqualTo(Math.ceilDiv(states.length, 4));
      for (int seat = 0; seat < states.length; seat++) {
        states[seat] = (byte) ((message[in.position() + seat / 4] >> (seat % 4 * 2)) & 3);
      }
      return;
    }
    for (int seat = -1; in.hasRemaining(); ) {
      int entry = number(in);
      seat += 1 + (entry >> 2);
      states[seat] = (byte) (entry & 3);
    }
  }

  private static int number(ByteBuffer in) {
    int next = in.get();
    return next >= 0 ? next : (next & 0x7F) | (number(in) << 7);
  }
}
