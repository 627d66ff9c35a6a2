package dev.holdfast.runtime.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.MemoryStore;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReadBackTest {
  private final MemoryStore store = new MemoryStore();
  private final Map<Key, Overflow> overflowOfRow = new TreeMap<>();
  private final Window<Row> window = new Window<>(null, key(0), Layout.MESSAGES.end(), 0);

  static IntStream seeds() {
    return IntStream.range(0, 100);
  }

  /** Some rows were deleted after they were spilled, and some are before their overflow's range. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyRowComesBackOnceAndInOrder(int seed) {
    var random = new Random(seed);
    List<Overflow> overflows = Stream.generate(Overflow::new).limit(1 + seed % 30).toList();
    var spilled = new ArrayList<Key>();
    for (int i = 0; i < 300; i++) {
      Overflow overflow = overflows.get((i / 20 + random.nextInt(1 + seed % 7)) % overflows.size());
      boolean spills = !overflow.isEmpty() || random.nextBoolean();
      boolean stored = random.nextInt(5) > 0;
      if (stored) {
        put(key(i), random.nextInt(10) == 0 ? 200_000 : 10, overflow);
      }
      if (spills) {
        overflow.add(key(i));
      }
      if (stored && spills) {
        spilled.add(key(i));
      }
    }

    var loaded = new ArrayList<Key>();
    for (int round = 0; round < 300; round++) {
      loaded.addAll(readBack(overflows, random.nextInt(2000)));
    }

    assertThat(overflows).allMatch(Overflow::isEmpty);
    for (Overflow overflow : overflows) {
      assertThat(rowsOf(overflow, loaded)).isEqualTo(rowsOf(overflow, spilled));
    }
  }

  @Test
  void oneReadLoadsNoMoreThanAPageHoweverManyOverflowsAsk() {
    List<Overflow> overflows = Stream.generate(Overflow::new).limit(100).toList();
    for (int i = 0; i < overflows.size(); i++) {
      put(key(i), 200_000, overflows.get(i));
      overflows.get(i).add(key(i));
    }

    assertThat(readBack(overflows, 0)).containsExactly(key(0), key(1), key(2));
  }

  @Test
  void itDoesNotReadWhatLiesBetweenTwoOverflowsThatHaveEnough() {
    List<Overflow> overflows = List.of(new Overflow(), new Overflow());
    for (int i = 0; i < 1000; i++) {
      put(key(i), 10, overflows.get(i / 500));
      overflows.get(i / 500).add(key(i));
    }

    assertThat(readBack(overflows, 0)).containsExactly(key(0), key(500));
    assertThat(store.rowsScanned).isEqualTo(2);
  }

  private List<Key> readBack(List<Overflow> overflows, long bytesMax) {
    var read = new ReadBack((key, _) -> overflowOfRow.get(key));
    overflows.forEach(overflow -> read.add(overflow, bytesMax));
    if (read.isEmpty()) {
      return List.of();
    }
    Page page = read.read(new ShardStore(store, 0));
    read.finish(page, window);
    return List.copyOf(page.rows().keySet());
  }

  private List<Key> rowsOf(Overflow overflow, List<Key> rows) {
    return rows.stream().filter(key -> overflow.equals(overflowOfRow.get(key))).toList();
  }

  private void put(Key key, int bytes, Overflow overflow) {
    store.put(key.bytes(), new byte[bytes]);
    overflowOfRow.put(key, overflow);
  }

  private static Key key(int number) {
    return Layout.MESSAGES.number(number);
  }
}
