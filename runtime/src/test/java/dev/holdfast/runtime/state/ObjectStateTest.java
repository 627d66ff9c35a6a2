package dev.holdfast.runtime.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds an object's state to a sorted map, through every way in which a batch can go. */
class ObjectStateTest {
  private static final ObjectAddress OBJECT = new ObjectAddress("thing", "x");
  private static final int CACHE_BYTES = 4_000;
  private static final int KEYS = 200;

  private final MemoryStore store = new MemoryStore();
  private final ObjectState state =
      new ObjectState(new ShardStore(store, 0).of(OBJECT), () -> false, new KeyHash(1));
  private final EntryBuilder entry = state.newEntryBuilder();
  private final List<Logged> log = new ArrayList<>();
  private TreeMap<Key, String> committed = new TreeMap<>();
  private int folded;

  /** An entry, and the state that it must leave. */
  private record Logged(byte[] changes, Map<Key, String> after) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void turnsReadWhatWasCommittedAndEachEntryLeavesExactlyThat(long seed) {
    var random = new Random(seed);
    for (int batch = 0; batch < 1_000; batch++) {
      state.beginBatch(folded, CACHE_BYTES);
      for (int turns = random.nextInt(1, 8); turns > 0; turns--) {
        runTurn(random);
      }
      seal();
      state.endBatch(entry.takeBuilt());
    }
    assertThat(store.gets).as("the overlay has forgotten some keys").isGreaterThan(KEYS * 3);
  }

  @Test
  void aKeyThatEveryTurnOfABatchWritesIsLoggedOnce() {
    state.beginBatch(0, CACHE_BYTES);
    for (int turn = 0; turn < 100; turn++) {
      state.write(Layout.Part.CELL.prefix().name("count"), new byte[50]);
      state.commitTo(entry);
    }
    assertThat(entry.build()).hasSizeLessThan(100);
  }

  @Test
  void aTurnIsChargedExactlyWhatItAddsToAnEntryAndMayNotAddMoreThanFits() {
    var random = new Random(1);
    state.beginBatch(0, CACHE_BYTES);
    int sectionBytes = new Changes().section(Layout.labelOf(OBJECT)).toBytes().length;
    for (int turn = 0; turn < 500; turn++) {
      for (int left = random.nextInt(1, 60); left > 0; left--) {
        byte[] value = random.nextInt(4) == 0 ? null : new byte[random.nextInt(300)];
        state.write(keyOf(1, random.nextInt(40)), value);
      }
      int charged = (int) state.checkedTurnBytes();
      state.commitTo(entry);
      assertThat(entry.build()).hasSize(sectionBytes + charged);
    }

    Key key = keyOf(1, 0);
    byte[] large = new byte[EntryBuilder.BYTES_MAX];
    int longest = (int) (2L * large.length - Changes.sizeOf(key.bytes(), large));
    state.write(key, new byte[longest]);
    assertThat(state.checkedTurnBytes()).isEqualTo(EntryBuilder.BYTES_MAX);
    state.write(key, new byte[longest + 1]);
    assertThatIllegalStateException().isThrownBy(state::checkedTurnBytes);
  }

  private void runTurn(Random random) {
    var seen = new TreeMap<>(committed);
    for (int steps = random.nextInt(20); steps > 0; steps--) {
      Key key = keyOf(random.nextInt(3), random.nextInt(KEYS));
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> write(key, random.nextInt(3) == 0 ? null : valueOf(random), seen);
        case 3, 4 -> {
          if (isIndexed(key)) {
            assertThat(textOf(state.get(key))).isEqualTo(seen.get(key));
          }
        }
        case 5 -> checkScan(key, random.nextInt(1, 30), seen);
        // The loop may seal the earlier turns, and the store may fold them, at any moment.
        case 6 -> seal();
        default ->
            foldThrough(random.nextInt(20) == 0 ? random.nextInt(folded, log.size() + 1) : folded);
      }
    }
    if (random.nextInt(4) == 0) {
      state.rollBack();
    } else {
      committed = seen;
    }
    state.commitTo(entry);
  }

  private void write(Key key, String text, Map<Key, String> seen) {
    byte[] value = text == null ? null : text.getBytes(UTF_8);
    if (isIndexed(key)) {
      state.write(key, value);
    } else {
      state.writeUnindexed(key, value);
    }
    seen.compute(key, (_, _) -> text);
  }

  private void checkScan(Key from, int limit, TreeMap<Key, String> seen) {
    Key to = isIndexed(from) ? Layout.OBJECTS.end() : Layout.TIMERS.end();
    assertThat(
            state.scan(from, to, limit).list().stream()
                .map(row -> Map.entry(row.getKey(), textOf(row.getValue())))
                .toList())
        .isEqualTo(seen.subMap(from, to).entrySet().stream().limit(limit).toList());
  }

  private void seal() {
    byte[] changes = entry.build();
    if (changes != null) {
      log.add(new Logged(changes, committed));
    }
  }

  private void foldThrough(int count) {
    for (; folded < count; folded++) {
      Changes.read(log.get(folded).changes, store);
      var stored = new TreeMap<Key, String>();
      for (Key kind : List.of(Layout.OBJECTS, Layout.TIMERS)) {
        new ShardStore(store, 0)
            .of(OBJECT)
            .scan(kind, kind.end(), (key, value) -> stored.put(key, textOf(value)) == null);
      }
      assertThat(stored).isEqualTo(log.get(folded).after);
    }
  }

  private static Key keyOf(int table, int number) {
    return (table == 0 ? Layout.TIMERS : Layout.Part.MAP.prefix().name("map" + table))
        .number(number);
  }

  private static boolean isIndexed(Key key) {
    return key.isBelow(Layout.TIMERS);
  }

  /** Values of one length differ, so that a stale one cannot pass for its successor. */
  private static String valueOf(Random random) {
    return Character.toString('a' + random.nextInt(26)).repeat(random.nextInt(40));
  }

  private static String textOf(byte[] value) {
    return value == null ? null : new String(value, UTF_8);
  }
}
