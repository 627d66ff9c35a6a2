package dev.holdfast.runtime.work.message;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One sender's flights, by their receivers. A busy sender has thousands, of one message each, and
 * none is still in the caches when its receipt comes. So a search reads only hashes until one
 * matches, and a message keeps its flight's {@link Place}. For the sender's worker.
 */
final class Flights {
  private static final int SLOTS_MIN = 4;

  /** Clients choose receivers, and must not be able to choose their slots. */
  private final long seed;

  // Open addressing, at most half full. No hash is 0.
  private int[] hashes = new int[SLOTS_MIN];
  private @Nullable Place[] places = new Place[SLOTS_MIN];
  private int size;

  /** Where a receiver's flight is kept. It can be found only while that is not empty. */
  static final class Place {
    private final ObjectAddress receiver;
    private final int hash;
    private Flight flight = Flight.NONE;

    private Place(ObjectAddress receiver, int hash) {
      this.receiver = receiver;
      this.hash = hash;
    }

    ObjectAddress receiver() {
      return receiver;
    }

    Flight flight() {
      return flight;
    }
  }

  Flights(long seed) {
    this.seed = seed | 1;
  }

  /** Returns the place of a receiver's flight, or a new one if it has none. */
  Place of(ObjectAddress receiver) {
    int hash = (int) ((receiver.stableHash() * seed) >>> Integer.SIZE) | Integer.MIN_VALUE;
    for (int slot = slotOf(hash); hashes[slot] != 0; slot = slotOf(slot + 1)) {
      if (hashes[slot] == hash && at(slot).receiver.equals(receiver)) {
        return at(slot);
      }
    }
    return new Place(receiver, hash);
  }

  /** Changes a flight. Its receiver must have none in another place. */
  void set(Place place, Flight flight) {
    boolean wasEmpty = place.flight.isEmpty();
    if (wasEmpty && !flight.isEmpty()) {
      add(place);
    } else if (!wasEmpty && flight.isEmpty()) {
      remove(place);
    }
    place.flight = flight.isEmpty() ? Flight.NONE : flight;
  }

  private void add(Place place) {
    if (2 * size >= hashes.length) {
      resize(2 * hashes.length);
    }
    put(hashes, places, place.hash, place);
    size++;
  }

  private void remove(Place place) {
    int gap = slotOf(place.hash);
    while (hashes[gap] != place.hash || at(gap) != place) {
      gap = slotOf(gap + 1);
    }
    for (int slot = slotOf(gap + 1); hashes[slot] != 0; slot = slotOf(slot + 1)) {
      if (slotOf(slot - hashes[slot]) >= slotOf(slot - gap)) {
        hashes[gap] = hashes[slot];
        places[gap] = places[slot];
        gap = slot;
      }
    }
    hashes[gap] = 0;
    places[gap] = null;
    size--;
  }

  private void resize(int slots) {
    var newHashes = new int[slots];
    var newPlaces = new @Nullable Place[slots];
    for (int slot = 0; slot < hashes.length; slot++) {
      if (hashes[slot] != 0) {
        put(newHashes, newPlaces, hashes[slot], at(slot));
      }
    }
    hashes = newHashes;
    places = newPlaces;
  }

  private static void put(int[] hashes, @Nullable Place[] places, int hash, Place place) {
    int slot = hash & (hashes.length - 1);
    while (hashes[slot] != 0) {
      slot = (slot + 1) & (hashes.length - 1);
    }
    hashes[slot] = hash;
    places[slot] = place;
  }

  private Place at(int slot) {
    return Objects.requireNonNull(places[slot]);
  }

  private int slotOf(int hash) {
    return hash & (hashes.length - 1);
  }
}
