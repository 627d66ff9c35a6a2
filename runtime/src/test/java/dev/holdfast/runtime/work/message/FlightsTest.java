package dev.holdfast.runtime.work.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.ItemNumber;
import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlightsTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 30, 3_000})
  void eachReceiversFlightIsFoundHoweverOthersComeAndGo(int receivers) {
    var random = new Random(receivers);
    var flights = new Flights(random.nextLong());
    var model = new HashMap<ObjectAddress, Flight>();
    for (int step = 1; step <= 100_000; step++) {
      var receiver = new ObjectAddress("account", "a" + random.nextInt(receivers));
      Flights.Place place = flights.of(receiver);
      assertThat(place.flight()).isEqualTo(model.getOrDefault(receiver, Flight.NONE));

      Flight next =
          random.nextBoolean()
              ? Flight.NONE
              : new Flight(1, step, ItemNumber.NONE, false, false, false);
      flights.set(place, next);
      model.put(receiver, next);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 7})
  void aFlightThatHasLandedComesBackIfItsTurnIsUndone(long seed) {
    var flights = new Flights(seed);
    var receiver = new ObjectAddress("account", "a");
    var flight = new Flight(1, 1, ItemNumber.NONE, false, false, false);
    Flights.Place first = flights.of(receiver);
    flights.set(first, flight);
    flights.set(first, Flight.NONE);
    Flights.Place second = flights.of(receiver);
    flights.set(second, flight.closed());

    flights.set(second, Flight.NONE);
    flights.set(first, flight);

    assertThat(flights.of(receiver)).isSameAs(first);
  }
}
