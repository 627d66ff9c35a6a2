package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each test begins under a new owner, which has nothing in its cache. */
class ReadAheadTest {
  private static final int ROWS = 10_000;

  private final Rig rig = new Rig();

  @Test
  void timersThatExpireTogetherAreReadInBlocks() {
    fill(thing -> id -> thing.timers.set("hold-" + id, Duration.ofSeconds(1)));

    rig.passMillis(1100);

    assertThat(rig.store.gets).isLessThan(ROWS / 10);
    assertThat(rig.diary("x")).hasSize(ROWS).doesNotHaveDuplicates();
  }

  /** As the answers to a backlog of calls come: in order, but for the service's uneven delay. */
  @Test
  void rowsThatAreReadRoughlyInOrderAreReadInBlocks() {
    fill(thing -> id -> thing.items.put(id, "item " + id));
    var random = new Random(1);
    var order = new TreeMap<Double, Long>();
    LongStream.range(0, ROWS).forEach(id -> order.put(id + 2000 * random.nextDouble(), id));

    rig.turn("x", thing -> order.values().forEach(id -> thing.items.get(id).orElseThrow()));

    assertThat(rig.store.gets).isLessThan(ROWS / 10);
    assertThat(rig.store.rowsScanned).isBetween(ROWS / 2, ROWS + ROWS / 10);
  }

  @Test
  void blocksThatAreLeftAfterAFewReadsCostFewRowsForEachRead() {
    fill(thing -> id -> thing.items.put(id, "item " + id));

    rig.turn(
        "x",
        thing -> LongStream.range(0, ROWS).filter(id -> id % 32 == 0).forEach(thing.items::get));

    assertThat(rig.store.rowsScanned).isLessThan(4 * ROWS / 32);
  }

  @Test
  void aBlockDoesNotHideWritesThatTheStoreLacks() {
    fill(thing -> id -> thing.items.put(id, "old"));
    rig.log.folds = false;
    rig.turn("x", thing -> thing.items.put(5000L, "new"));
    rig.turn("x", thing -> thing.items.remove(5001L));

    var seen = new ArrayList<String>();
    rig.turn(
        "x",
        thing -> {
          thing.items.put(5002L, "newest");
          LongStream.range(0, ROWS).forEach(id -> seen.add(thing.items.get(id).orElse("none")));
        });

    assertThat(seen.subList(4999, 5004)).containsExactly("old", "new", "none", "newest", "old");
    assertThat(rig.store.rowsScanned).isGreaterThan(ROWS / 2);
  }

  private void fill(Function<Thing, LongConsumer> write) {
    rig.turn("x", thing -> LongStream.range(0, ROWS).forEach(write.apply(thing)));
    rig.takeOver(rig.b);
    rig.store.gets = 0;
    rig.store.rowsScanned = 0;
  }
}
