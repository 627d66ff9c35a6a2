package dev.holdfast.larkfield;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Reply;
import dev.holdfast.testkit.TestCluster;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** It lives here because the testkit is built after Larkfield, which the simulator runs. */
class SeatsTest {
  /** The last page is not whole, and nor is the last byte. */
  private static final int SIZE = 30 * StoredPage.SEATS + 5;

  @RegisterExtension final TestCluster cluster = TestCluster.of(SeatsTest::define);

  record Mark(int[] seats, SeatState state) {}

  record Whole(byte[] packed, int held, int sold, SeatState last) {}

  private static void define(Definition app) {
    app.type("hall", SeatsTest::load).post("/halls/{id}", Mark.class, SeatsTest::mark);
  }

  private static Seats load(Context hall) {
    var seats = new Seats(hall);
    seats.load(SIZE);
    return seats;
  }

  private static Reply mark(Seats seats, Mark mark) {
    seats.mark(mark.seats(), mark.state());
    return Reply.ok(
        new Whole(
            seats.packed(),
            seats.count(SeatState.HELD),
            seats.count(SeatState.SOLD),
            seats.state(SIZE - 1)));
  }

  @Test
  void seatsKeepTheirStatesAsAShowFillsAndChangesOwner() {
    var random = new Random(1);
    var expected = new SeatMap(new byte[Math.ceilDiv(SIZE, SeatMap.SEATS_PER_BYTE)]);
    for (int turn = 1; turn <= 60; turn++) {
      int first = turn % 9 == 1 ? SIZE - 2 : random.nextInt(SIZE - 1);
      var mark = new Mark(new int[] {first, first + 1}, SeatState.ofBits(turn % 5 % 3));
      expected.set(first, mark.state());
      expected.set(first + 1, mark.state());

      assertThat(cluster.post("/halls/h", mark).as(Whole.class))
          .usingRecursiveComparison()
          .isEqualTo(
              new Whole(
                  expected.bytes(), expected.held(), expected.sold(), expected.get(SIZE - 1)));
      if (turn == 5 || turn == 40) {
        cluster.crashOwner();
      }
    }
  }
}
