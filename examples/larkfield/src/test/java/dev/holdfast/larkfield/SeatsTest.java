package dev.holdfast.larkfield;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Context;
import dev.holdfast.api.OrderedMap;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeatsTest {
  private final TreeMap<Object, Object> pages = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 257, 32_769, 1_000_001, 4_000_000})
  void seatsKeepTheirStatesAsBlocksAreAddedBecomeOneAndAreLoadedAgain(int size) {
    var random = new Random(size);
    var model = new SeatMap(new byte[Math.ceilDiv(size, SeatMap.SEATS_PER_BYTE)]);
    Seats seats = load(size);
    for (int n = 1; n <= 200; n++) {
      int seat = n == 1 ? size - 1 : random.nextInt(size);
      SeatState state = SeatState.ofBits(random.nextInt(3));
      assertThat(seats.state(seat)).isEqualTo(model.get(seat));
      seats.mark(new int[] {seat}, state);
      model.set(seat, state);
      seats = n % 25 == 0 ? load(size) : seats;

      assertThat(seats.state(seat)).isEqualTo(state);
      assertThat(seats.count(SeatState.HELD)).isEqualTo(model.held());
      assertThat(seats.count(SeatState.SOLD)).isEqualTo(model.sold());
    }
    assertThat(seats.packed()).isEqualTo(model.bytes());
  }

  /** Only the pages are used: they are put, and listed. */
  private Seats load(int size) {
    Object map =
        fake(
            OrderedMap.class,
            (_, method, arguments) ->
                method.getName().equals("put")
                    ? pages.put(arguments[0], arguments[1])
                    : pages.entrySet());
    var seats = new Seats(fake(Context.class, (_, _, _) -> map));
    seats.load(size);
    return seats;
  }

  private static <T> T fake(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
