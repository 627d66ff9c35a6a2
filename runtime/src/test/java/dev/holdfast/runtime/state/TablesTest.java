package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.guard.Initializers;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.MemoryStore;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Drives one object's rows by hand, over a store that lags. */
class TablesTest {
  private static final ObjectAddress X = new ObjectAddress("thing", "x");
  private static final Key QUEUE = Layout.MAPS.name("queue");
  private static final Key NAMES = Layout.MAPS.name("z");
  private static final Key LANES = Layout.WORK.tag('x');
  private static final Key KEYS = Layout.requestKeysOf(1);
  private static final List<Key> PREFIXES =
      List.of(QUEUE, NAMES, LANES.name("a long name"), LANES.name("b"), KEYS);

  private final MemoryStore store = new MemoryStore();
  private final ArrayDeque<byte[]> unapplied = new ArrayDeque<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private int busyRows = Limits.BUSY_ROWS_MAX;
  private ObjectState state = newState();
  private long applied;
  private long cacheBytes = 64 << 10;

  @RepeatedTest(54)
  void readsMatchATreeMapThroughUndosEvictionsAndReloads(RepetitionInfo repetition) {
    var random = new Random(repetition.getCurrentRepetition());
    cacheBytes = List.of(0, 20_000, 200_000, 1 << 30).get(repetition.getCurrentRepetition() % 4);
    int keys = List.of(30, 300, 5_000).get(repetition.getCurrentRepetition() % 3);
    busyRows = repetition.getCurrentRepetition() > 30 ? 1 + random.nextInt(3) : busyRows;
    state = newState();
    int turnsWithoutScans = random.nextBoolean() ? 0 : 1_200;
    var committed = new TreeMap<Key, byte[]>();
    for (int turn = 0; turn < 1_500; turn++) {
      var model = new TreeMap<>(committed);
      state.begin(applied, cacheBytes);
      for (int left = random.nextInt(random.nextInt(20) == 0 ? 400 : 12); left >= 0; left--) {
        step(random, keys, turn >= turnsWithoutScans, model);
      }
      if (random.nextInt(8) == 0) {
        state.rollBack();
      } else {
        committed = model;
      }
      commit();
      disturb(random);
    }
    reload();

    var stored = new TreeMap<Key, byte[]>();
    for (Key prefix : List.of(Layout.MAPS, LANES, KEYS)) {
      Key from = Layout.qualify(X, prefix);
      new ShardStore(store, 0)
          .scan(from, from.end(), (key, value) -> stored.put(Layout.unqualify(key), value) == null);
    }
    assertThat(describe(stored.entrySet().stream()))
        .isEqualTo(describe(committed.entrySet().stream()));
    assertThat(store.count(Layout.DIRECTORY) == 0)
        .isEqualTo(committed.subMap(Layout.MAPS, Layout.MAPS.end()).isEmpty());
  }

  @Test
  void aSectionHasOnlyEachKeysLastCommittedValue() {
    Key counter = LANES.name("counter");
    LongStream.range(0, 100).forEach(n -> turn(() -> state.write(counter, new byte[] {(byte) n})));
    state.begin(applied, cacheBytes);
    state.write(counter, new byte[] {-1});

    assertThat(state.openBytes()).isLessThan(40);
    applyAll();
    assertThat(store.get(0, Layout.qualify(X, counter).bytes())).containsExactly(99);
  }

  @Test
  void sectionsOfAnySizeLogFewKeysTwice() {
    var random = new Random(1);
    for (int n = 0; n < 300; n++) {
      int keys = 1 << random.nextInt(12);
      Runnable writeAll =
          () -> LongStream.range(0, keys).forEach(it -> state.write(LANES.number(it), null));
      turn(writeAll);
      int once = state.openBytes();
      turn(writeAll);

      assertThat(state.openBytes()).isLessThanOrEqualTo(once + once / 20);
      applyAll();
    }
  }

  @Test
  void aShortQueueNeverReadsTheStoreAndStaysSmall() {
    cacheBytes = 1 << 30;
    LongStream.range(0, 10).forEach(this::push);
    for (long n = 10; n < 50_000; n++) {
      push(n);
      assertThat(pop()).isEqualTo(n - 10);
    }

    assertThat(store.scannedFrom).hasSize(1);
    assertThat(store.gets).isZero();
    assertThat(state.weightBytes()).isLessThan(32 << 10);
  }

  @Test
  void aBacklogFarLargerThanMemoryIsReadOnce() {
    LongStream.range(0, 50_000).forEach(this::push);
    for (long n = 0; n < 50_000; n++) {
      store.scannedFrom.clear();
      assertThat(pop()).isEqualTo(n);
      assertNoScanOfTheQueueBeganBefore(n - 1);
      assertThat(state.weightBytes()).isLessThan(2 * cacheBytes);
    }

    assertThat(store.rowsScanned).isLessThan(55_000);
  }

  @Test
  void readsStayWithinTheCacheBehindWritesThatTheStoreLacks() {
    List<Key> keys = fillScattered();
    turn(() -> keys.subList(0, 500).forEach(key -> state.write(key, new byte[1_000])));

    turn(() -> assertReadsStayWithinTheCache(keys));
  }

  @Test
  void aSealedSectionKeepsNoKey() {
    var section = new Section(Layout.labelOf(X));
    Key key = QUEUE.number(1);
    var written = new WeakReference<>(key);
    section.put(key, new byte[1]);
    key = QUEUE.number(2);
    var _ = section.seal();

    System.gc();

    assertThat(written.get()).isNull();
    section.put(key, null);
  }

  @Test
  void filtersStayWithinTheirBound() {
    state.limitFilters(20_000);
    for (long n = 0; n < 100_000; n++) {
      Key key = KEYS.number(n * 0x9E3779B97F4A7C15L);
      turn(() -> {
        assertThat(state.get(key)).isNull();
        state.write(key, new byte[1]);
      });
      applyAll();
    }

    assertThat(state.weightBytes()).isLessThan(cacheBytes + 30_000);
  }

  @Test
  void aGrowingMapKeepsItsNewRowsUntilTheyHaveBeenRead() {
    cacheBytes = 1 << 20;
    for (long n = 0; n < 100_000; n++) {
      push(n);
      Key earlier = QUEUE.number(Math.max(0, n - 1_000));
      turn(() -> assertThat(state.get(earlier)).isNotNull());
    }

    assertThat(store.gets).isZero();
  }

  @Test
  void aTableThatIsWrittenAllOverMatchesAMapAndStaysAboutAsLargeAsItsRows() {
    var random = new Random(1);
    var model = new TreeMap<Key, byte[]>();
    for (int n = 0; n < 300_000; n++) {
      cacheBytes = n < 150_000 ? 1 << 30 : 100_000;
      Key key = NAMES.number(random.nextInt(5_000));
      var value = new byte[random.nextInt(random.nextInt(2_000) == 0 ? 40_000 : 40)];
      random.nextBytes(value);
      int choice = random.nextInt(4);
      turn(() -> {
        if (choice == 0) {
          assertThat(state.get(key)).isEqualTo(model.get(key));
        } else {
          state.write(key, model.compute(key, (_, _) -> choice == 1 ? null : value));
        }
      });
      if (random.nextInt(500) == 0) {
        applyAll();
      }
      assertThat(state.weightBytes()).isLessThan(2 << 20);
    }

    turn(() -> scan(NAMES, NAMES.end(), 1_000, model));
  }

  @RepeatedTest(6)
  void aTableThatIsLongUnreadLeavesMemoryAndThenReadsRight(RepetitionInfo repetition) {
    var random = new Random(repetition.getCurrentRepetition());
    int turnsPerApply = List.of(1, 50, 1_000).get(repetition.getCurrentRepetition() % 3);
    cacheBytes = 1 << 30;
    var model = new TreeMap<Key, byte[]>();
    for (int round = 0; round < 3; round++) {
      for (int left = 6_000 + random.nextInt(500); left > 0; left--) {
        turn(() -> {
          for (int i = 0; i < 10; i++) {
            Key key = LANES.number(random.nextInt(8_000));
            var value = new byte[random.nextInt(200)];
            random.nextBytes(value);
            state.write(key, model.compute(key, (_, _) -> value.length < 20 ? null : value));
          }
        });
        if (random.nextInt(turnsPerApply) == 0) {
          applyAll();
        }
      }
      assertThat(state.weightBytes()).isLessThan(turnsPerApply == 1 ? 16 << 10 : 4 << 20);

      for (int n = 0; n < 8_000; n += 1 + round) {
        Key key = LANES.number(n);
        turn(() -> assertThat(state.get(key)).isEqualTo(model.get(key)));
      }
      turn(() -> scan(LANES, LANES.end(), 3_000, model));
    }
  }

  @RepeatedTest(24)
  void writesThatPassMatchAMapThroughRareReadsAndScans(RepetitionInfo repetition) {
    var random = new Random(repetition.getCurrentRepetition());
    cacheBytes = List.of(0, 20_000, 1 << 30).get(repetition.getCurrentRepetition() % 3);
    int keys = List.of(50, 5_000).get(repetition.getCurrentRepetition() % 2);
    busyRows = 1;
    state = newState();
    var model = new TreeMap<Key, byte[]>();
    for (int n = 0; n < 20_000; n++) {
      Key prefix = random.nextBoolean() ? NAMES : KEYS;
      Key key = prefix.number(random.nextInt(keys));
      var value = new byte[random.nextInt(random.nextInt(500) == 0 ? 40_000 : 60)];
      random.nextBytes(value);
      int choice = random.nextInt(2_000);
      turn(() -> {
        if (choice == 0) {
          state.deleteAll(prefix);
          model.subMap(prefix, prefix.end()).clear();
        } else if (choice < 5) {
          scan(key, prefix.end(), 30, model);
        } else if (choice < (prefix.equals(KEYS) ? 800 : 80)) {
          assertThat(state.get(key)).isEqualTo(model.get(key));
        } else {
          state.write(key, model.compute(key, (_, _) -> choice > 1_800 ? null : value));
        }
      });
      if (random.nextInt(10) == 0) {
        disturb(random);
      }
    }
  }

  @Test
  void aTableThatIsSeldomReadLeavesMemoryAndComesBackOnceItIsReadOften() {
    cacheBytes = 1 << 30;
    var random = new Random(1);
    for (int n = 0; n < 100_000; n++) {
      boolean reads = n % 100 == 0;
      turn(() -> {
        state.write(NAMES.number(random.nextInt(50_000)), new byte[20]);
        var _ = reads ? state.get(NAMES.number(random.nextInt(50_000))) : null;
      });
      applyAll();
    }
    assertThat(state.weightBytes()).isLessThan(1 << 20);

    for (int n = 0; n < 100_000; n++) {
      store.gets = n == 50_000 ? 0 : store.gets;
      turn(() -> {
        state.write(NAMES.number(random.nextInt(2_000)), new byte[20]);
        var _ = state.get(NAMES.number(random.nextInt(2_000)));
      });
      applyAll();
    }
    assertThat(store.gets).isZero();
  }

  @Test
  void aLongScanOfAHugeMapSeldomPushesOutARangeThatIsReadOften() {
    LongStream.range(0, 50_000).forEach(this::push);
    var random = new Random(1);
    int reread = 0;
    for (int n = 0; n < 200; n++) {
      turn(() -> state.scan(QUEUE.number(10_000 + random.nextInt(30_000)), QUEUE.end(), 3_000));
      store.scannedFrom.clear();
      for (int i = 0; i < 20; i++) {
        turn(() -> assertThat(state.scan(QUEUE.number(7), QUEUE.end(), 5).list()).hasSize(5));
      }
      reread += store.scannedFrom.isEmpty() ? 0 : 1;
    }

    assertThat(reread).isLessThan(70);
  }

  /**
   * A scan applies the deferred writes, and may change the table's form, on the handler's stack.
   */
  @Test
  void readsThatOverflowTheStackLoseNoWriteOfABusyTable() {
    Executor onSmallStack = task -> Thread.ofPlatform().daemon().stackSize(160 << 10).start(task);
    var random = new Random(1);
    var model = new TreeMap<Key, byte[]>();
    Initializers.runFrom(ObjectState.class);
    Runnable script =
        () -> {
          for (int n = 0; n < 600; n++) {
            turn(() -> {
              for (int i = 0; i < 40; i++) {
                Key key = (i % 2 == 0 ? QUEUE : NAMES).number(random.nextInt(3_000));
                var value = new byte[random.nextInt(60)];
                random.nextBytes(value);
                state.write(key, model.compute(key, (_, _) -> value.length < 15 ? null : value));
              }
            });
            Key name = NAMES.number(random.nextInt(3_000));
            Key from = QUEUE.number(random.nextInt(3_000));
            turn(() -> {
              atEveryDepth(() -> state.get(name));
              atEveryDepth(() -> state.scan(from, QUEUE.end(), 3));
              assertThat(state.get(name)).isEqualTo(model.get(name));
              scan(from, QUEUE.end(), 50, model);
            });
            if (n % 5 == 0) {
              applyAll();
            }
          }
          turn(() -> atEveryDepth(() -> state.scan(NAMES, NAMES.end(), 1)));
          turn(() -> scan(Layout.MAPS, Layout.MAPS.end(), 6_000, model));
        };

    CompletableFuture.runAsync(script, onSmallStack).join();
  }

  @Test
  void aQueueThatIsLoadedForEachTurnStepsOverFewOfItsRemovals() {
    push(0);
    for (long n = 0; n < 5_000; n++) {
      push(n + 1);
      reload();
      store.scannedFrom.clear();
      store.rowsScanned = 0;
      assertThat(pop()).isEqualTo(n);
    }

    assertThat(store.scannedFrom).anyMatch(it -> it.startsWith(Layout.qualify(X, QUEUE)));
    assertNoScanOfTheQueueBeganBefore(4_500);
    push(-1);
    reload();
    assertThat(pop()).as("an entry below the floor").isEqualTo(-1);
  }

  @Test
  void aTurnThatDrainsAQueueSeesWhatItPutsBackInFront() {
    LongStream.range(0, 20_000).forEach(this::push);

    turn(() -> {
      for (long n = 0; n < 20_000; n++) {
        Key first = state.scan(QUEUE, QUEUE.end(), 1).list().getFirst().getKey();
        assertThat(first).isEqualTo(QUEUE.number(n));
        state.write(first, null);
      }
      state.write(QUEUE.number(7), new byte[1]);
      assertThat(state.scan(QUEUE, QUEUE.end(), 2).list()).hasSize(1);
    });
  }

  @Test
  void aLargeTableThatWasNeverScannedCanBePartlyDeletedAndThenScanned() {
    cacheBytes = 1 << 30;
    var random = new Random(1);
    var model = new TreeMap<Key, byte[]>();
    for (int n = 0; n < 40_000; n++) {
      Key key = LANES.number(n % 2).number(random.nextInt());
      model.put(key, new byte[100]);
      turn(() -> state.write(key, new byte[100]));
      if (n == 20_000) {
        turn(() -> state.deleteAll(LANES.number(0)));
        model.headMap(LANES.number(1)).clear();
        reload();
      } else if (n % 1_000 == 0) {
        applyAll();
      }
    }

    turn(() -> scan(LANES, LANES.end(), 5_000, model));
    turn(() -> scan(LANES.number(1), LANES.end(), 5_000, model));
  }

  @Test
  void aFewMissesDoNotScanAHugeMapButManyBuildItsFilter() {
    LongStream.range(0, 50_000).forEach(n -> push(2 * n));
    reload();
    store.rowsScanned = 0;

    miss(0, 20);
    assertThat(store.rowsScanned).isLessThan(5_000);

    miss(20, 1_000);
    store.gets = 0;
    miss(1_000, 11_000);
    assertThat(store.gets).isLessThan(200);
    turn(() ->
        assertThat(LongStream.range(0, 50_000))
            .allMatch(n -> state.get(QUEUE.number(2 * n)) != null));
  }

  @Test
  void requestKeysLeaveMemoryOnceStoredAndTheirFilterOnceExpired() {
    cacheBytes = 1 << 30;
    var random = new Random(1);
    for (int n = 0; n < 100_000; n++) {
      Key key = KEYS.number(random.nextLong());
      turn(() -> state.write(key, state.get(key) == null ? new byte[100] : null));
      applyAll();
    }
    assertThat(state.weightBytes()).isLessThan(3 << 20);

    turn(() -> state.get(Layout.requestKeysOf(3).text("key")));
    assertThat(state.weightBytes()).isLessThan(4 << 10);
  }

  /** Fills the stack, and then tries the action with one more frame free, until it returns. */
  @SuppressWarnings("InfiniteRecursion") // It is meant to overflow the stack.
  private static void atEveryDepth(Runnable action) {
    try {
      atEveryDepth(action);
    } catch (StackOverflowError _) {
      action.run();
    }
  }

  private void step(Random random, int keys, boolean scans, SortedMap<Key, byte[]> model) {
    Key prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
    Key stem = prefix.equals(NAMES) && random.nextInt(500) > 0 ? prefix.name("customer") : prefix;
    Key key = stem.number(random.nextInt(keys)).raw(new byte[random.nextInt(3) * 4]);
    // Without scans the tables become hashed, and the first scan sorts them again.
    int choice = random.nextInt(scans ? 4_000 : 3_100);
    if (choice < 1_600) {
      var value = new byte[random.nextInt(random.nextInt(10) == 0 ? 1_500 : 30)];
      random.nextBytes(value);
      state.write(key, value);
      model.put(key, value);
    } else if (choice < 2_000) {
      state.write(key, null);
      model.remove(key);
    } else if (choice < 3_100) {
      assertThat(state.get(key)).isEqualTo(model.get(key));
    } else if (choice < 3_600) {
      for (var first : scan(prefix, prefix.end(), 1, model)) {
        state.write(first.getKey(), null);
        model.remove(first.getKey());
      }
    } else if (choice < 3_998) {
      Key to = random.nextBoolean() ? prefix.first(2).end() : prefix.number(random.nextInt(keys));
      scan(key, to.max(key), 1 + random.nextInt(80), model);
    } else {
      Key gone = random.nextBoolean() || prefix.equals(KEYS) ? prefix : prefix.first(2);
      state.deleteAll(gone);
      model.subMap(gone, gone.end()).clear();
    }
  }

  private List<Map.Entry<Key, byte[]>> scan(
      Key from, Key to, int limit, SortedMap<Key, byte[]> model) {
    var rows = state.scan(from, to, limit).list();
    assertThat(describe(rows.stream()))
        .isEqualTo(describe(model.subMap(from, to).entrySet().stream().limit(limit)));
    return rows;
  }

  private static List<String> describe(Stream<Map.Entry<Key, byte[]>> rows) {
    return rows.map(it -> it.getKey() + "=" + Arrays.hashCode(it.getValue())).toList();
  }

  private void disturb(Random random) {
    if (random.nextInt(3) == 0) {
      seal();
    }
    while (!unapplied.isEmpty() && random.nextInt(3) == 0) {
      applyOne();
    }
    if (!tasks.isEmpty() && random.nextInt(10) == 0) {
      tasks.remove().run();
    }
    if (random.nextInt(200) == 0) {
      reload();
    }
  }

  private void assertNoScanOfTheQueueBeganBefore(long number) {
    Key first = Layout.qualify(X, QUEUE);
    Key least = Layout.qualify(X, QUEUE.number(number));
    assertThat(store.scannedFrom).noneMatch(from -> from.isIn(first, least));
  }

  /** Stores a map of ten times the cache, which small values have first made a hashed table. */
  private List<Key> fillScattered() {
    cacheBytes = 1 << 20;
    List<Key> keys = new Random(1).longs(10_000).mapToObj(NAMES::number).toList();
    for (int bytes : List.of(1, 1_000)) {
      for (Key key : keys) {
        turn(() -> state.write(key, new byte[bytes]));
        applyAll();
      }
    }
    return keys;
  }

  private void assertReadsStayWithinTheCache(List<Key> keys) {
    for (Key key : keys) {
      assertThat(state.get(key)).hasSize(1_000);
      assertThat(state.weightBytes()).isLessThan(2 * cacheBytes);
    }
  }

  private void miss(long from, long to) {
    for (long n = from; n < to; n++) {
      Key odd = QUEUE.number(2 * n + 1);
      turn(() -> assertThat(state.get(odd)).isNull());
      applyAll();
    }
  }

  private void push(long number) {
    turn(() -> state.write(QUEUE.number(number), new byte[20]));
    applyAll();
  }

  private long pop() {
    state.begin(applied, cacheBytes);
    Key first = state.scan(QUEUE, QUEUE.end(), 1).list().getFirst().getKey();
    state.write(first, null);
    commit();
    applyAll();
    return Key.readNumber(first.after(QUEUE));
  }

  private void turn(Runnable script) {
    state.begin(applied, cacheBytes);
    script.run();
    commit();
  }

  private void commit() {
    int most = state.openBytes() + state.prepareCommit();
    state.commit();
    assertThat(state.openBytes()).isLessThanOrEqualTo(most);
  }

  private void seal() {
    int most = state.openBytes();
    byte[] section = state.seal();
    if (section != null) {
      assertThat(section.length).isLessThanOrEqualTo(most);
      unapplied.add(section);
    }
  }

  private void applyOne() {
    Changes.read(unapplied.remove(), store);
    applied++;
  }

  private void applyAll() {
    seal();
    while (!unapplied.isEmpty()) {
      applyOne();
    }
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private void reload() {
    applyAll();
    state = newState();
    applied = 0;
  }

  private ObjectState newState() {
    var made =
        new ObjectState(
            X,
            new ShardStore(store, 0),
            () -> false,
            new KeyHash(1),
            tasks::add,
            () -> Integer.MAX_VALUE);
    made.setBusyRows(busyRows);
    return made;
  }
}
