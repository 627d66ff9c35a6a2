package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.Rig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A map may be larger than memory, so going through it holds only a little of it at a time. */
class LargeValuesTest {
  private static final int VALUES = 40;
  private static final int VALUE_BYTES = 512 << 10;
  private static final String VALUE = "x".repeat(VALUE_BYTES);
  private static final long HELD_BYTES_MAX = 4 * VALUE_BYTES;

  private final Rig rig = new Rig();

  @BeforeEach
  void fillAMap() {
    LongStream.range(0, VALUES).forEach(key -> rig.turn("a", thing -> thing.items.put(key, VALUE)));
    rig.takeOver(rig.b);
  }

  @Test
  void aWalkReadsAFewAtATimeAndSeesThisTurnsChanges() {
    List<Long> keys = new ArrayList<>();

    rig.turn(
        "a",
        thing -> {
          thing.items.remove(7L);
          thing.items.put(-1L, VALUE);
          thing.items.put((long) VALUES, VALUE);
          thing.items.entries().forEach(entry -> keys.add(entry.getKey()));
        });

    assertThat(keys)
        .isEqualTo(LongStream.rangeClosed(-1, VALUES).filter(key -> key != 7).boxed().toList());
    assertThat(rig.store.scanBytesMax).isLessThanOrEqualTo(HELD_BYTES_MAX);
  }

  @Test
  void aListThatIsAskedForIsNotCutShort() {
    List<Long> keys = new ArrayList<>();
    rig.store.rowsScanned = 0;

    rig.turn(
        "a", thing -> thing.items.after(4L, 9).stream().map(Map.Entry::getKey).forEach(keys::add));

    assertThat(keys).isEqualTo(LongStream.rangeClosed(5, 13).boxed().toList());
    assertThat(rig.store.rowsScanned).as("those, and three for the load").isEqualTo(9 + 3);
  }

  @Test
  void deletingTheObjectReadsOnlyAFew() {
    rig.turn("a", thing -> thing.self.delete());

    assertThat(rig.store.scanBytesMax).isLessThanOrEqualTo(HELD_BYTES_MAX);
    assertThat(rig.store.count(Layout.STATE)).as("only the record of its deletion").isOne();
  }

  @Test
  void readingEachByItsKeyFillsNoCacheThoughTheLastWriteIsNotApplied() {
    var store = new ShardStore(rig.store, 0);
    var object = new ObjectAddress("thing", "a");
    var state =
        new ObjectState(
            object, store, () -> false, new KeyHash(1), Runnable::run, () -> rig.format);
    state.begin(0, VALUE_BYTES);
    state.write(Layout.CELLS.name("large"), new byte[VALUE_BYTES]);
    state.prepareCommit();
    state.commit();
    state.begin(0, VALUE_BYTES);

    store.scan(
        Layout.STATE, Layout.STATE.end(), (key, _) -> state.get(Layout.unqualify(key)) != null);

    assertThat(state.weightBytes()).isLessThanOrEqualTo(2 * HELD_BYTES_MAX);
  }

  @Test
  void aTurnThatRewritesThemAllFailsLongBeforeItHoldsThemAll() {
    List<Long> written = new ArrayList<>();

    Rig.Answer answer =
        rig.turn(
            "a",
            thing -> {
              for (Map.Entry<Long, String> entry : thing.items.entries()) {
                thing.items.put(entry.getKey(), entry.getValue());
                written.add(entry.getKey());
              }
            });

    assertThat(answer.status).isEqualTo(500);
    assertThat(written).hasSizeLessThan(VALUES / 2);
  }
}
