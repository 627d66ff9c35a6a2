package dev.holdfast.server.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store.Apply;
import dev.holdfast.replication.port.Store.Checkpoint;
import dev.holdfast.replication.port.Store.Export;
import dev.holdfast.replication.port.Store.Part;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RocksStoreTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] KEY = {1};
  private static final byte[] PAST_ALL_KEYS = {-1, -1, -1, -1, -1};

  private static final int TABLE_BYTES = 5 << 20;
  private static final LogPoint POINT = new LogPoint(1, 1);

  @TempDir Path folder;
  private final List<Throwable> stops = new CopyOnWriteArrayList<>();
  private StoreCatalog catalog;
  private RocksStore store;

  @BeforeEach
  void create(@TempDir Path scratch) throws IOException {
    Databases.loadLibrary(scratch);
    catalog = StoreCatalog.create(folder, 1);
    store = new RocksStore(catalog, 77, Runnable::run, stops::add);
  }

  @AfterEach
  void close() {
    store.close();
    assertThat(stops).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 1", "1, 20", "2, 20", "3, 20"})
  void randomChangesLeaveWhatTheyWouldInASortedMap(long seed, int appliesPerExport)
      throws IOException {
    var random = new Random(seed);
    var models = List.of(new Model(), new Model(), new Model());
    for (int position = 1; position <= 300; position++) {
      int shard = random.nextInt(models.size());
      var entries = List.of(randomChanges(random), randomChanges(random), randomChanges(random));
      entries.forEach(entry -> Changes.read(entry, models.get(shard)));
      var apply = new Apply(shard, entries, new LogPoint(1, position));
      await(done -> store.apply(List.of(apply), done));
      if (position % 100 == 0) {
        checkpoint();
        restart();
      }

      for (int other = 0; other < models.size(); other++) {
        var expected = models.get(other).contents;
        byte[] key = randomKey(random);
        byte[] value = store.get(other, key);
        assertThat(value == null ? null : HEX.formatHex(value))
            .isEqualTo(expected.get(HEX.formatHex(key)));
        assertThat(scan(other)).isEqualTo(expected);
        // An export drains the write-back, and the reads above must also meet one that is full.
        if (position % appliesPerExport == 0) {
          assertThat(readInParts(export(other), random.nextInt(100))).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void aTrickleOfWritesDoesNotKeepTheWriteBackFromDraining() throws InterruptedException {
    for (int position = 1; store.counters().keysWritten() == 0; position++) {
      assertThat(position).as("writes, ten a second, with nothing drained").isLessThan(300);
      apply(0, put(position), position);
      Thread.sleep(100);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void scansOfOneObjectSeeWhatTheyWouldInASortedMap(long seed) throws IOException {
    var random = new Random(seed);
    var model = new Model();
    for (int position = 1; position <= 400; position++) {
      var changes = new Changes();
      for (int object = 0; object < 3; object++) {
        changes.section(label(random.nextInt(40))).put(objectKey(random), value(position));
        changes.put(objectKey(random), value(position)).delete(objectKey(random));
      }
      switch (random.nextInt(40)) {
        case 0 -> changes.deleteRange(objectKey(random), objectKey(random));
        case 1 -> changes.section(new byte[0]).deleteRange(wholeKey(random), wholeKey(random));
        default -> {}
      }
      Changes.read(changes.toBytes(), model);
      apply(0, changes.toBytes(), position);
      switch (random.nextInt(30)) {
        case 0, 1 -> drainWithoutFlush();
        case 2 -> apply(1, enoughForATable(), position);
        case 3 -> {
          checkpoint();
          restart();
        }
        default -> {}
      }

      for (int object = 0; object < 50; object++) {
        byte[] from = Changes.qualify(label(object), objectKey(random));
        byte[] to = Changes.qualify(label(object), objectKey(random));
        var seen = new TreeMap<String, String>();
        store.scan(
            0,
            from,
            to,
            (key, value) -> seen.put(HEX.formatHex(key), HEX.formatHex(value)) == null);
        var expected = new TreeMap<>(model.contents.tailMap(HEX.formatHex(from)));
        assertThat(seen).isEqualTo(expected.headMap(HEX.formatHex(to)));
      }
    }
  }

  @Test
  void rowsThatComeAndGoNeverReachTheDatabaseThoughSomeAmongThemStay() {
    var changes = new Changes();
    for (int row = 0; row < 1000; row++) {
      changes.put(value(row), value(row));
      if (row % 10 != 0) {
        changes.delete(value(row));
      }
    }
    apply(0, changes.toBytes(), 1);
    checkpoint();

    assertThat(scan(0)).hasSize(100);
    assertThat(store.counters().keysWritten()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeGenerationsAndSmallOnesBetweenThemLeaveWhatTheyWouldInASortedMap(boolean withRanges)
      throws IOException {
    var random = new Random(1);
    var model = new Model();
    for (int position = 1; position <= 6; position++) {
      var changes = new Changes();
      for (int i = 0; i < 2000; i++) {
        changes.put(value(random.nextInt(3000)), randomKey(random));
        changes.delete(value(random.nextInt(3000)));
      }
      if (withRanges) {
        changes.deleteRange(value(300 * position), value(300 * position + 100));
      }
      Changes.read(changes.toBytes(), model);
      apply(0, changes.toBytes(), position);
      if (position % 3 != 0) {
        apply(1, enoughForATable(), position);
      }
      drainWithoutFlush();
      assertThat(scan(0)).isEqualTo(model.contents);
    }
    checkpoint();
    restart();

    assertThat(scan(0)).isEqualTo(model.contents);
    assertThat(catalog.applied()).isEqualTo(Map.of(0, new LogPoint(1, 6), 1, new LogPoint(1, 5)));
  }

  @Test
  void aCrashThatKeepsATableKeepsTheSmallWritesBeforeIt() throws IOException {
    apply(1, put(1), 1);
    checkpoint();
    // Staged rows come with no row of the catalog, so they lie outside the keys of the next table.
    stage(0, put(9));
    drainWithoutFlush();
    apply(1, enoughForATable(), 2);
    drainWithoutFlush();
    store.close();

    try (var database = Databases.open(folder)) {
      assertThat(database.get(new Space(1).qualify(KEY))).hasSize(TABLE_BYTES);
      assertThat(database.get(new Space(2).qualify(KEY))).isEqualTo(value(9));
    }
  }

  @Test
  void aNewTableDoesNotOverwriteOneThatACrashLeftLinkedToItsName() throws IOException {
    apply(0, put(1), 1);
    checkpoint();
    try (var tables = Files.newDirectoryStream(folder, "*.sst")) {
      Files.createLink(folder.resolve(Database.NEW_TABLE), tables.iterator().next());
    }

    apply(1, enoughForATable(), 1);
    checkpoint();
    restart();

    assertThat(store.get(0, KEY)).isEqualTo(value(1));
  }

  @Test
  void theInterruptThatClosesTheStoreDoesNotFailATable() {
    try {
      Thread.currentThread().interrupt();
      catalog.database().ingest(table -> table.write(new Space(1), KEY, value(1)));
    } finally {
      Thread.interrupted();
    }

    assertThat(stops).isEmpty();
  }

  @Test
  void aScanThatStopsAnywhereHasSeenTheStoredAndTheBufferedRowsInOrder() {
    var model = new Model();
    for (int stride : new int[] {2, 3}) {
      checkpoint();
      var changes = new Changes();
      for (int row = 0; row < 6_000; row += stride) {
        changes.put(value(row), value(stride)).delete(value(5 * row));
      }
      Changes.read(changes.toBytes(), model);
      apply(0, changes.toBytes(), stride);
    }
    List<Map.Entry<String, String>> expected = List.copyOf(model.contents.entrySet());

    for (int rows = 1; rows < expected.size(); rows += 1 + rows / 100) {
      var seen = new Model();
      int limit = rows;
      store.scan(
          0,
          new byte[0],
          PAST_ALL_KEYS,
          (key, value) -> {
            assertThat(seen.contents.put(HEX.formatHex(key), HEX.formatHex(value))).isNull();
            return seen.contents.size() < limit;
          });
      assertThat(List.copyOf(seen.contents.entrySet())).isEqualTo(expected.subList(0, rows));
    }
    assertThat(scan(0)).isEqualTo(model.contents);
  }

  @Test
  void aCrashLosesDataAndAppliedPointTogether() throws IOException {
    apply(4, put(1), 1);
    checkpoint();
    apply(4, put(2), 2);
    apply(5, put(2), 1);

    restart();

    assertThat(catalog.checkpoint()).isEqualTo(new Checkpoint(3, 1000));
    assertThat(catalog.logSalt()).isEqualTo(77);
    assertThat(catalog.applied()).isEqualTo(Map.of(4, new LogPoint(1, 1)));
    assertThat(store.get(4, KEY)).isEqualTo(value(1));
    assertThat(store.get(5, KEY)).isNull();
  }

  @Test
  void repeatedWritesToAKeyReachTheDatabaseOnce() {
    var apply = new Apply(0, List.of(put(1), put(2), put(3)), new LogPoint(1, 3));
    await(done -> store.apply(List.of(apply), done));
    checkpoint();

    assertThat(store.get(0, KEY)).isEqualTo(value(3));
    assertThat(store.counters().changes()).isEqualTo(3);
    assertThat(store.counters().keysWritten()).isEqualTo(1);
  }

  @Test
  void rowsThatComeAndGoNeverReachTheDatabase() {
    apply(0, comingAndGoing(0, 1000), 1);
    checkpoint();

    assertThat(scan(0)).isEmpty();
    assertThat(store.counters().keysWritten()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 999})
  void aStoredRowIsDeletedEvenAmongRowsThatComeAndGo(int stored) throws IOException {
    apply(0, new Changes().put(value(stored), value(0)).toBytes(), 1);
    checkpoint();
    apply(0, comingAndGoing(0, 1000), 2);
    checkpoint();
    restart();

    assertThat(scan(0)).isEmpty();
  }

  @Test
  void aStoredRowIsDeletedEvenBehindManyTombstones() {
    var tombstones = new Changes();
    for (int i = 0; i < 1000; i++) {
      tombstones.delete(ByteBuffer.allocate(8).putInt(0).putInt(i).array());
    }
    apply(0, tombstones.put(value(99), value(0)).toBytes(), 1);
    checkpoint();
    apply(0, comingAndGoing(0, 100), 2);
    checkpoint();

    assertThat(scan(0)).isEmpty();
  }

  @Test
  void longKeysOfEveryLengthAreScannedInOrder() {
    var random = new Random(1);
    var changes = new Changes();
    for (int i = 0; i < 60_000; i++) {
      var key = ByteBuffer.allocate(64).put(new byte[1 + random.nextInt(3) * 9]);
      for (int parts = random.nextInt(5); parts > 0; parts--) {
        key.put(randomKey(random));
      }
      int valueBytes = i % 5_000 == 0 ? 200_000 : 1;
      changes.put(Arrays.copyOf(key.array(), key.position()), new byte[valueBytes]);
    }
    var model = new Model();
    Changes.read(changes.toBytes(), model);
    apply(0, changes.toBytes(), 1);

    var seen = new ArrayList<String>();
    store.scan(0, new byte[0], PAST_ALL_KEYS, (key, _) -> seen.add(HEX.formatHex(key)));

    assertThat(seen).hasSizeGreaterThan(8192).isEqualTo(List.copyOf(model.contents.keySet()));

    String from = seen.get(3000);
    String to = seen.get(7000);
    seen.clear();
    store.scan(0, HEX.parseHex(from), HEX.parseHex(to), (key, _) -> seen.add(HEX.formatHex(key)));
    assertThat(seen).isEqualTo(List.copyOf(model.contents.subMap(from, to).keySet()));
  }

  @Test
  void aReaderSeesEachApplyWholeAndNoneUndoneWhileTheyDrain() {
    var applying = new AtomicBoolean(true);
    apply(0, new Changes().put(KEY, value(0)).put(value(0), value(0)).toBytes(), 1);
    var reader =
        CompletableFuture.runAsync(() -> {
          while (applying.get()) {
            String before = HEX.formatHex(store.get(0, KEY));
            Map<String, String> seen = scan(0);
            assertThat(seen).containsOnlyKeys("01", seen.get("01"));
            assertThat(seen.get("01")).isGreaterThanOrEqualTo(before);
          }
        });

    for (int round = 1; round <= 20_000; round++) {
      var changes = new Changes().put(KEY, value(round)).put(value(round), value(0));
      if (round % 50 == 0) {
        changes.deleteRange(value(0), value(round));
      }
      var apply = new Apply(0, List.of(changes.delete(value(round - 1)).toBytes()), POINT);
      store.apply(List.of(apply), () -> {});
      if (round % 7 == 0) {
        store.checkpoint(new Checkpoint(3, 1000), () -> {});
      }
    }
    checkpoint();

    applying.set(false);
    reader.join();
  }

  @Test
  void aStagedCopyIsUnseenUntilItReplacesTheShardForGood() throws IOException {
    apply(0, new Changes().put(KEY, value(1)).put(new byte[] {2}, value(1)).toBytes(), 1);
    stage(0, new Changes().put(new byte[] {3}, value(0)).toBytes());
    store.clearStaging(0);
    stage(0, put(9));
    assertThat(store.get(0, KEY)).isEqualTo(value(1));

    await(done -> store.install(0, new LogPoint(2, 50), done));
    restart();

    assertThat(scan(0)).containsOnlyKeys("01");
    assertThat(store.get(0, KEY)).isEqualTo(value(9));
    assertThat(catalog.applied()).isEqualTo(Map.of(0, new LogPoint(2, 50)));
  }

  @Test
  void anExportShowsOneApplyWhateverFollows() {
    apply(0, put(1), 1);
    Export export = export(0);
    apply(0, new Changes().put(KEY, value(2)).put(value(2), value(2)).toBytes(), 2);
    await(done -> store.drop(0, done));
    checkpoint();

    assertThat(export.through()).isEqualTo(POINT);
    assertThat(readInParts(export, 100)).isEqualTo(Map.of("01", HEX.formatHex(value(1))));
    assertThat(readInParts(export(0), 100)).isEmpty();
  }

  /** A node that refills another's disk has a pin for each shard. */
  @Test
  void aPinTakesNoMemoryForTheShardsThatItDoesNotRead() {
    int shards = 8192;
    var applies =
        IntStream.range(0, shards)
            .mapToObj(it -> new Apply(it, List.of(put(it)), new LogPoint(1, it + 1)))
            .toList();
    await(done -> store.apply(applies, done));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBytes = 0;

    for (int shard : new int[] {0, 127, 128, shards - 1}) {
      long before = threads.getCurrentThreadAllocatedBytes();
      LogPoint applied;
      try (PinnedStore pinned = store.pin()) {
        applied = pinned.applied(shard);
      }
      allocatedBytes = threads.getCurrentThreadAllocatedBytes() - before;
      assertThat(applied).isEqualTo(new LogPoint(1, shard + 1));
    }

    assertThat(allocatedBytes).as("once its classes are loaded").isLessThan(shards);
  }

  @Test
  void aLargeCopyIsStagedAsTablesAndSurvivesARestart() throws IOException {
    var random = new Random(1);
    var changes = new Changes();
    for (int row = 0; row < 20_000; row++) {
      byte[] value = new byte[row % 1_000 == 0 ? 250_000 : random.nextInt(20)];
      random.nextBytes(value);
      changes.put(Arrays.copyOf(value(row), row % 999 == 0 ? 5_000 : 4 + row % 3), value);
    }
    apply(0, changes.toBytes(), 1);
    Export export = export(0);
    long keysWritten = store.counters().keysWritten();

    copy(export, 16 << 10, 1);
    await(done -> store.install(1, POINT, done));

    assertThat(store.counters().keysWritten())
        .as("rows that went through the write-back")
        .isEqualTo(keysWritten);
    assertThat(unfinishedTables()).isEmpty();
    assertThat(store.get(1, Arrays.copyOf(value(999), 5_000))).isNotNull();
    restart();
    assertThat(scan(1)).hasSize(20_000).isEqualTo(scan(0));
  }

  @Test
  void aCopyThatIsCutShortLeavesNoFileAndNoRowForTheNextOne() throws IOException {
    byte[] first = pack(new Changes().put(value(1), new byte[TABLE_BYTES]).toBytes());
    await(done -> store.stage(0, first, false, done));
    assertThat(unfinishedTables()).hasSize(1);
    store.clearStaging(0);
    await(done -> store.stage(0, first, false, done));
    stage(0, put(2));
    assertThat(unfinishedTables()).isEmpty();
    checkpoint();
    Files.createFile(folder.resolve(9 + Database.NEW_TABLE_SUFFIX));
    restart();
    assertThat(unfinishedTables()).isEmpty();

    // The new run uses the same spaces again, while their deletion is only in the memtable.
    for (int shard = 0; shard < 2; shard++) {
      int staged = shard;
      await(done ->
          store.stage(
              staged,
              pack(new Changes().put(value(3), new byte[TABLE_BYTES]).toBytes()),
              false,
              done));
      stage(staged, put(4));
      await(done -> store.install(staged, POINT, done));
    }
    restart();

    assertThat(scan(0)).containsOnlyKeys("00000003", "01").isEqualTo(scan(1));
  }

  @Test
  void aCopyThatIsGivenUpLeavesNoTable() {
    for (int part = 0; part < 2; part++) {
      byte[] value = new byte[TABLE_BYTES];
      new Random(part).nextBytes(value);
      byte[] rows = pack(new Changes().put(value(part), value).toBytes());
      boolean isLast = part == 1;
      await(done -> store.stage(0, rows, isLast, done));
    }
    assertThat(store.counters().diskBytes()).isGreaterThan(TABLE_BYTES);

    store.clearStaging(0);
    stage(1, put(1));

    assertThat(store.counters().diskBytes()).isLessThan(TABLE_BYTES);
  }

  @Test
  void anObjectThatCameInASnapshotIsFound() {
    byte[] key = Changes.qualify(label(7), KEY);
    Awaitility.await().until(() -> !catalog.database().prefixes().mayHave(key, key));

    stage(0, new Changes().put(key, value(1)).toBytes());
    await(done -> store.install(0, POINT, done));

    assertThat(store.get(0, key)).isEqualTo(value(1));
  }

  @Test
  void whatWasStagedBeforeARestartTurnsUpNowhere() throws IOException {
    stage(0, put(9));
    stage(1, put(9));
    checkpoint();
    restart();

    await(done -> store.install(0, new LogPoint(1, 1), done));
    apply(2, new byte[0], 1);

    assertThat(scan(0)).isEmpty();
    assertThat(scan(2)).isEmpty();
  }

  @Test
  void aDroppedShardIsForgottenWithItsStagingArea() throws IOException {
    apply(0, put(1), 1);
    apply(1, put(1), 1);
    stage(0, put(2));
    await(done -> store.drop(0, done));
    assertThat(scan(0)).isEmpty();

    restart();
    assertThat(catalog.applied()).containsOnlyKeys(1);
    assertThat(store.get(1, KEY)).isEqualTo(value(1));
  }

  @Test
  void aReaderNeverSeesAShardEmptyWhileSnapshotsReplaceIt() {
    apply(0, put(0), 1);
    var installing = new AtomicBoolean(true);
    var reader =
        CompletableFuture.runAsync(() -> {
          while (installing.get()) {
            assertThat(store.get(0, KEY)).isNotNull();
            assertThat(scan(0)).hasSize(1);
          }
        });

    for (int round = 1; round <= 3_000; round++) {
      stage(0, put(round));
      store.install(0, new LogPoint(1, round), () -> {});
    }
    checkpoint();
    installing.set(false);

    reader.join();
  }

  @Test
  void endlessOverwritingKeepsTheDiskBounded() {
    var random = new Random(1);
    byte[] megabyte = new byte[1 << 20];
    for (int position = 1; position <= 60; position++) {
      random.nextBytes(megabyte);
      apply(0, new Changes().put(KEY, megabyte).toBytes(), position);
      checkpoint();
    }

    Awaitility.await().until(() -> store.counters().diskBytes() < 10 << 20);
  }

  private void restart() throws IOException {
    store.close();
    catalog = StoreCatalog.open(folder, 1);
    store = new RocksStore(catalog, 78, Runnable::run, stops::add);
  }

  private void apply(int shard, byte[] changes, long position) {
    var apply = new Apply(shard, List.of(changes), new LogPoint(1, position));
    await(done -> store.apply(List.of(apply), done));
  }

  private void stage(int shard, byte[] changes) {
    await(done -> store.stage(shard, pack(changes), true, done));
  }

  private static byte[] pack(byte[] changes) {
    var model = new Model();
    Changes.read(changes, model);
    var rows = new PackedRows(0);
    model.contents.forEach((key, value) ->
        rows.add(HEX.parseHex(key), 0, key.length() / 2, HEX.parseHex(value), value.length() / 2));
    return rows.pack();
  }

  private Export export(int shard) {
    return answer(done -> store.export(shard, done));
  }

  /** Stages all of an export as another shard. */
  private void copy(Export export, int bytesMax, int shard) {
    for (boolean more = true; more; ) {
      Part part = answer(done -> export.read(bytesMax, done));
      await(done -> store.stage(shard, part.rows(), part.isLast(), done));
      more = !part.isLast();
    }
    export.close();
  }

  private List<Path> unfinishedTables() throws IOException {
    try (var files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(Database.NEW_TABLE_SUFFIX)).toList();
    }
  }

  private void checkpoint() {
    await(done -> store.checkpoint(new Checkpoint(3, 1000), done));
  }

  private Map<String, String> scan(int shard) {
    var seen = new Model();
    store.scan(
        shard,
        new byte[0],
        PAST_ALL_KEYS,
        (key, value) -> {
          seen.put(key, value);
          return true;
        });
    return seen.contents;
  }

  private static Map<String, String> readInParts(Export export, int bytesMax) {
    var seen = new Model();
    for (boolean more = true; more; ) {
      Part part = answer(done -> export.read(bytesMax, done));
      assertThat(part.rows().length).isLessThan(bytesMax + 20);
      PackedRows.unpack(part.rows(), row -> seen.put(row.key(), row.value()));
      more = !part.isLast();
    }
    export.close();
    return seen.contents;
  }

  private static <T> T answer(Consumer<Consumer<T>> operation) {
    var answer = new CompletableFuture<T>();
    operation.accept(answer::complete);
    return answer.orTimeout(60, SECONDS).join();
  }

  private static void await(Consumer<Runnable> operation) {
    var done = new CompletableFuture<Void>();
    operation.accept(() -> done.complete(null));
    done.orTimeout(60, SECONDS).join();
  }

  private static byte[] put(int number) {
    return new Changes().put(KEY, value(number)).toBytes();
  }

  private void drainWithoutFlush() {
    store.pin().close();
  }

  private static byte[] enoughForATable() {
    return new Changes().put(KEY, new byte[TABLE_BYTES]).toBytes();
  }

  private static byte[] label(int object) {
    return ByteBuffer.allocate(Long.BYTES + 1).putLong(object).array();
  }

  /** Some are longer than an iterator's buffers. */
  private static byte[] objectKey(Random random) {
    byte[] tail = randomKey(random);
    var key = new byte[1 + 600 * random.nextInt(2) + tail.length];
    Arrays.fill(key, (byte) -random.nextInt(2));
    key[0] = 8;
    System.arraycopy(tail, 0, key, key.length - tail.length, tail.length);
    return key;
  }

  private static byte[] wholeKey(Random random) {
    return Changes.qualify(label(random.nextInt(40)), objectKey(random));
  }

  private static byte[] comingAndGoing(int from, int to) {
    var changes = new Changes();
    for (int row = from; row < to; row++) {
      changes.put(value(row), value(row)).delete(value(row));
    }
    return changes.toBytes();
  }

  private static byte[] value(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private static byte[] randomChanges(Random random) {
    var changes = new Changes();
    for (int count = random.nextInt(8); count > 0; count--) {
      switch (random.nextInt(20)) {
        case 0 -> changes.deleteRange(randomKey(random), randomKey(random));
        case 1, 2, 3, 4 -> changes.delete(randomKey(random));
        default -> changes.put(randomKey(random), randomKey(random));
      }
    }
    return changes.toBytes();
  }

  /** From few enough to collide often, and from the edges of the byte order. */
  private static byte[] randomKey(Random random) {
    byte[] alphabet = {0, 127, -128, -1};
    byte[] key = new byte[random.nextInt(4)];
    for (int i = 0; i < key.length; i++) {
      key[i] = alphabet[random.nextInt(alphabet.length)];
    }
    return key;
  }

  /** Hexadecimal strings sort as their bytes do. */
  private static final class Model implements Changes.Visitor {
    final NavigableMap<String, String> contents = new TreeMap<>();

    @Override
    public void put(byte[] key, byte[] value) {
      contents.put(HEX.formatHex(key), HEX.formatHex(value));
    }

    @Override
    public void delete(byte[] key) {
      contents.remove(HEX.formatHex(key));
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      contents.tailMap(HEX.formatHex(from)).keySet().removeIf(key -> isBefore(key, to));
    }

    private static boolean isBefore(String key, byte[] bound) {
      return key.compareTo(HEX.formatHex(bound)) < 0;
    }
  }
}
