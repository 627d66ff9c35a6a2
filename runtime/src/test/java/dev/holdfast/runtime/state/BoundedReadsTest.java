package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.MemoryStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * However a map was written, and whatever the store still lacks, one turn may read all of it in any
 * way, and memory stays near the cache's bound.
 */
class BoundedReadsTest {
  private static final Key MAP = Layout.MAPS.name("map");
  private static final Key OTHER = Layout.MAPS.name("other");
  private static final int CACHE_BYTES = 128 << 10;
  private static final int MAP_BYTES = 32 * CACHE_BYTES;
  private static final int SMALL_ROWS = 1_500;

  enum Writing {
    APPENDED,
    SCATTERED,
    LARGE_VALUES,
    OVERWRITTEN,
    READ_BETWEEN_WRITES,
    HALF_REMOVED,
    BY_AN_EARLIER_OWNER
  }

  /** What the store lacks when the reading begins. */
  enum Pending {
    NOTHING,
    A_WRITE,
    A_WRITE_ELSEWHERE,
    A_RANGE_DELETION_WITHIN,
    A_RANGE_DELETION_ELSEWHERE
  }

  enum Reading {
    ASCENDING_GETS,
    DESCENDING_GETS,
    RANDOM_GETS,
    GETS_OF_ABSENT_KEYS,
    ONE_WALK,
    SHORT_SCANS
  }

  private final MemoryStore store = new MemoryStore();
  private final TreeMap<Key, byte[]> model = new TreeMap<>();
  private final Random random = new Random(1);
  private ObjectState state = newState();
  private long applied;
  private long weightBytesMax;

  static Stream<Arguments> everyCombination() {
    return Stream.of(Writing.values())
        .flatMap(writing ->
            Stream.of(Pending.values())
                .flatMap(pending ->
                    Stream.of(Reading.values())
                        .map(reading -> Arguments.of(writing, pending, reading))));
  }

  @ParameterizedTest
  @MethodSource("everyCombination")
  void aTurnThatReadsAWholeMapKeepsLittleOfIt(Writing writing, Pending pending, Reading reading) {
    write(writing);
    turn(() -> leave(pending));
    state.begin(applied, CACHE_BYTES);

    read(reading);

    assertThat(weightBytesMax).isLessThan(3 * CACHE_BYTES);
  }

  private void write(Writing writing) {
    for (int n = 0; n < 100; n++) {
      putAndApply(OTHER.number(n), 1);
    }
    int valueBytes = writing == Writing.LARGE_VALUES ? CACHE_BYTES / 4 : 1_000;
    int rows = MAP_BYTES / valueBytes;
    for (int n = 0; n < rows; n++) {
      Key key = MAP.number(1).number(writing == Writing.SCATTERED ? random.nextLong() : n);
      putAndApply(key, writing == Writing.OVERWRITTEN ? 1 : valueBytes);
      if (writing == Writing.READ_BETWEEN_WRITES) {
        turn(() -> state.scan(key, MAP.end(), 1));
      }
    }
    for (Key key : List.copyOf(model.subMap(MAP, MAP.end()).keySet())) {
      if (writing == Writing.OVERWRITTEN) {
        putAndApply(key, valueBytes);
      } else if (writing == Writing.HALF_REMOVED && random.nextBoolean()) {
        turn(() -> state.write(key, null));
        model.remove(key);
        apply();
      }
    }
    for (int n = 0; n < SMALL_ROWS; n++) {
      putAndApply(MAP.number(2).number(n), 1);
    }
    if (writing == Writing.BY_AN_EARLIER_OWNER) {
      state = newState();
      applied = 0;
    }
  }

  private void leave(Pending pending) {
    switch (pending) {
      case NOTHING -> {}
      case A_WRITE -> put(MAP.number(3), 1);
      case A_WRITE_ELSEWHERE -> put(OTHER.number(0), 2);
      case A_RANGE_DELETION_WITHIN -> deleteAll(MAP.number(2));
      case A_RANGE_DELETION_ELSEWHERE -> deleteAll(OTHER);
    }
  }

  private void read(Reading reading) {
    var keys = new ArrayList<>(model.subMap(MAP, MAP.end()).keySet());
    switch (reading) {
      case ASCENDING_GETS -> keys.forEach(this::get);
      case DESCENDING_GETS -> keys.reversed().forEach(this::get);
      case RANDOM_GETS -> {
        Collections.shuffle(keys, random);
        keys.forEach(this::get);
      }
      case GETS_OF_ABSENT_KEYS -> keys.forEach(key -> get(key.raw(new byte[500])));
      case ONE_WALK -> {
        for (Key next = MAP; next.isBelow(MAP.end()); ) {
          next = scan(next, 32).reached(MAP.end());
        }
      }
      case SHORT_SCANS -> {
        Collections.shuffle(keys, random);
        keys.forEach(key -> scan(key, 2));
      }
    }
    get(MAP.number(2).number(7));
    get(OTHER.number(7));
  }

  private void get(Key key) {
    assertThat(lengthOf(state.get(key))).isEqualTo(lengthOf(model.get(key)));
    weightBytesMax = Math.max(weightBytesMax, state.weightBytes());
  }

  private Rows scan(Key from, int limit) {
    Rows rows = state.scan(from, MAP.end(), limit);
    assertThat(rows.list().stream().map(Map.Entry::getKey).toList())
        .isEqualTo(model.subMap(from, MAP.end()).keySet().stream().limit(limit).toList());
    weightBytesMax = Math.max(weightBytesMax, state.weightBytes());
    return rows;
  }

  private static int lengthOf(byte[] value) {
    return value == null ? -1 : value.length;
  }

  private void deleteAll(Key prefix) {
    state.deleteAll(prefix);
    model.subMap(prefix, prefix.end()).clear();
  }

  private void put(Key key, int valueBytes) {
    state.write(key, model.compute(key, (_, _) -> new byte[valueBytes]));
  }

  private void putAndApply(Key key, int valueBytes) {
    turn(() -> put(key, valueBytes));
    apply();
  }

  private void turn(Runnable script) {
    state.begin(applied, CACHE_BYTES);
    script.run();
    state.prepareCommit();
    state.commit();
  }

  private void apply() {
    Changes.read(state.seal(), store);
    applied++;
  }

  /** Writes begin to pass after 1,280 of them, once scattered ones have had the table hashed. */
  private ObjectState newState() {
    var made =
        new ObjectState(
            new ObjectAddress("thing", "x"),
            new ShardStore(store, 0),
            () -> false,
            new KeyHash(1),
            Runnable::run,
            () -> Integer.MAX_VALUE);
    made.setBusyRows(20);
    return made;
  }
}
