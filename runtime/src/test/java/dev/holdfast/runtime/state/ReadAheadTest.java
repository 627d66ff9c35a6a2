package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.MemoryStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private static final Key MAP = Layout.MAPS.name("map");
  private static final int ROWS = 60_000;

  private final MemoryStore store = new MemoryStore();
  private ObjectState state = newState();
  private long applied;

  @BeforeEach
  void fillTheStore() {
    IntStream.range(0, ROWS).forEach(n -> turn(() -> state.write(keyOf(n), valueOf(n)), true));
    state = newState();
    applied = 0;
  }

  @Test
  void aBacklogThatIsEndedInOrderIsScannedOnce() {
    for (int n = 0; n < ROWS; n++) {
      Key key = keyOf(n);
      read(n);
      turn(() -> state.write(key, new byte[1]), true);
    }

    assertThat(store.gets).isLessThan(ROWS / 100);
    assertThat(store.rowsScanned).isLessThan(ROWS + ROWS / 10);
  }

  @Test
  void randomReadsBesideItDoNotStopThat() {
    var random = new Random(1);
    for (int n = 0; n < ROWS; n++) {
      read(n);
      if (n % 20 == 0) {
        read(random.nextInt(ROWS));
      }
    }

    assertThat(store.gets).isLessThan(ROWS / 15);
  }

  @Test
  void numberedRowsThatAreReadOnlyRoughlyInOrderAreScannedToo() {
    Key numbered = Layout.MAPS.name("numbered");
    var order = new ArrayList<>(IntStream.range(0, ROWS / 3).boxed().toList());
    order.forEach(n -> turn(() -> state.write(numbered.number(n), valueOf(n)), true));
    state = newState();
    applied = 0;
    for (int from = 0; from < order.size(); from += 1000) {
      Collections.shuffle(order.subList(from, from + 1000), new Random(from));
    }

    for (int n : order) {
      turn(() -> assertThat(state.get(numbered.number(n))).isEqualTo(valueOf(n)), false);
    }

    assertThat(store.gets).isLessThan(order.size() / 5);
    assertThat(store.rowsScanned).isLessThan(order.size() + order.size() / 10);
  }

  @Test
  void randomReadsAndWideStridesScanLittle() {
    new Random(1).ints(10_000, 0, ROWS).forEach(this::read);
    IntStream.range(0, ROWS / 50).forEach(n -> read(50 * n));

    assertThat(store.rowsScanned).isLessThan(500);
  }

  @Test
  void rowsThatOnlyTheStoreStillHasDoNotComeBack() {
    IntStream.range(0, 900).forEach(this::read);
    turn(() -> state.write(keyOf(2000), null), false);
    turn(() -> state.write(keyOf(2001), valueOf(0)), false);
    IntStream.range(900, 2000).forEach(this::read);

    turn(() -> assertThat(state.get(keyOf(2000))).isNull(), false);
    turn(() -> assertThat(state.get(keyOf(2001))).isEqualTo(valueOf(0)), false);

    turn(() -> state.deleteAll(MAP), false);
    for (int n = 2000; n < 4000; n += 2) {
      int even = n;
      turn(() -> state.write(keyOf(even), valueOf(even)), false);
      read(even);
      turn(() -> assertThat(state.get(keyOf(even + 1))).isNull(), false);
    }
  }

  private void read(int n) {
    turn(() -> assertThat(state.get(keyOf(n))).isEqualTo(valueOf(n)), false);
  }

  private void turn(Runnable script, boolean reachesStore) {
    state.begin(applied, 512 << 10);
    script.run();
    var _ = state.prepareCommit();
    state.commit();
    byte[] section = reachesStore ? state.seal() : null;
    if (section != null) {
      Changes.read(section, store);
      applied++;
    }
  }

  private static Key keyOf(int n) {
    return MAP.text("h" + (100_000 + n));
  }

  private static byte[] valueOf(int n) {
    return keyOf(n).bytes();
  }

  private ObjectState newState() {
    var object = new ObjectAddress("thing", "x");
    return new ObjectState(
        object,
        new ShardStore(store, 0),
        () -> false,
        new KeyHash(1),
        Runnable::run,
        () -> Integer.MAX_VALUE);
  }
}
