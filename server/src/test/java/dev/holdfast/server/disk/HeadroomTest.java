package dev.holdfast.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store;
import dev.holdfast.server.store.RocksStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class HeadroomTest {
  private static final int KEPT_BYTES = 4 << 20;

  @TempDir Path data;

  @Test
  void aDiskNeedsRoomForWritingAndForACompaction() throws IOException {
    try (var run = new Run(data, 1)) {
      assertThat(isShortWith(Headroom.WRITING_BYTES - 1, run)).isTrue();
      assertThat(isShortWith(Headroom.WRITING_BYTES + KEPT_BYTES / 2, run)).isFalse();

      keepRows(run);

      assertThat(isShortWith(Headroom.WRITING_BYTES + KEPT_BYTES / 2, run)).isTrue();
      assertThat(isShortWith(Headroom.WRITING_BYTES + 8 * KEPT_BYTES, run)).isFalse();
    }
  }

  /** Nothing is written after the deletion, so no checkpoint comes and nothing else frees it. */
  @Test
  void aShortDiskGetsBackTheRoomOfExpiredRows() throws Exception {
    try (var run = new Run(data, 1)) {
      keepRows(run);
      var headroom =
          new Headroom(() -> Headroom.WRITING_BYTES + KEPT_BYTES / 2, run.folder.store());
      assertThat(headroom.isShort()).isTrue();

      run.apply(3, new Changes().deleteRange(new byte[] {1}, new byte[] {2}), 11);

      while (headroom.isShort()) {
        Thread.sleep(1);
      }
    }
  }

  @Test
  void soDoesOneThatHasNoRoomForACopyOfThem() throws Exception {
    try (var run = new Run(data, 1)) {
      keepRows(run);
      run.apply(3, new Changes().deleteRange(new byte[] {1}, new byte[] {2}), 11);
      var headroom =
          new Headroom(() -> Headroom.UNTOUCHED_BYTES + KEPT_BYTES / 2, run.folder.store());

      while (run.folder.store().counters().diskBytes() > KEPT_BYTES / 2) {
        assertThat(headroom.isShort()).isTrue();
        Thread.sleep(1);
      }
    }
  }

  @Test
  void rowsThatAreStillInMemoryWillNeedRoomForACompactionToo() throws IOException {
    try (var run = new Run(data, 1)) {
      applyRows(run);
      run.folder.store().pin().close(); // Waits until the database has them.

      assertThat(isShortWith(Headroom.WRITING_BYTES + KEPT_BYTES / 2, run)).isTrue();
    }
  }

  /** Whether they are in the write-back or in RocksDB's memory, as they may be by now. */
  @Test
  void rowsThatHaveJustBeenAppliedNeedRoomForTheirTableAndForItsCopy() throws IOException {
    try (var run = new Run(data, 1)) {
      applyRows(run);

      assertThat(isShortWith(Headroom.WRITING_BYTES + 2 * KEPT_BYTES - 1, run)).isTrue();
    }
  }

  @Test
  void aShortDiskIsReportedWhileTheProbesWriteWaitsForIt() throws Exception {
    var writing = new CountDownLatch(1);
    var reported = new CountDownLatch(1);
    var foundWaiting = new CountDownLatch(1);
    try (var run = new Run(data, 1);
        var _ =
            new RoomProbe(
                () -> {
                  writing.countDown();
                  new CountDownLatch(1).await();
                },
                new Headroom(() -> writing.getCount() * Long.MAX_VALUE, run.folder.store()),
                isShort -> {
                  if (isShort) {
                    reported.countDown();
                  }
                },
                checks -> {
                  if (checks == 2) {
                    foundWaiting.countDown();
                  }
                },
                run.stopped::complete)) {
      assertThat(reported.await(1, TimeUnit.MINUTES)).isTrue();
      assertThat(foundWaiting.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void aDiskThatIsNearlyShortIsWatchedBetweenChecksUntilItIs() throws Exception {
    try (var run = new Run(data, 1)) {
      long enough = Headroom.WRITING_BYTES + KEPT_BYTES;
      var free = new ArrayDeque<>(List.of(enough, enough, 0L));
      var headroom = new Headroom(free::remove, run.folder.store());
      assertThat(headroom.isShort()).isFalse();

      headroom.awaitNextCheck();

      assertThat(free).isEmpty();
    }
  }

  @Test
  void aShortDiskIsExhaustedOnceItsStoreHasGrownOrNearlyNothingIsFree() throws IOException {
    try (var run = new Run(data, 1)) {
      var free = new AtomicLong();
      var headroom = new Headroom(free::get, run.folder.store());
      LongPredicate isExhaustedWith =
          bytes -> {
            free.set(bytes);
            var _ = headroom.isShort();
            return headroom.isExhausted();
          };
      assertThat(isExhaustedWith)
          .accepts(Headroom.UNTOUCHED_BYTES - 1)
          .rejects(Headroom.UNTOUCHED_BYTES);

      for (int shard = 0; shard <= Headroom.GROWTH_BYTES_MAX / KEPT_BYTES; shard++) {
        run.apply(shard, new Changes().put(new byte[] {1}, Damage.noise(shard, KEPT_BYTES)), 10);
      }
      run.checkpoint();

      assertThat(isExhaustedWith).accepts(Headroom.WRITING_BYTES).rejects(Long.MAX_VALUE);
    }
  }

  @Test
  void theRoomForWritesIsWhatTheRowsInMemoryWillLeave() throws IOException {
    try (var run = new Run(data, 1)) {
      RocksStore store = run.folder.store();
      var _ = isShortWith(Headroom.LAST_BYTES + 2 * KEPT_BYTES, run);
      assertThat(store.roomBytes()).isPositive();

      applyRows(run);
      assertThat(store.roomBytes()).as("before the next look").isNotPositive();

      var _ = isShortWith(Headroom.LAST_BYTES + KEPT_BYTES, run);
      assertThat(store.roomBytes()).isNotPositive();
      var _ = isShortWith(Headroom.LAST_BYTES + 4 * KEPT_BYTES, run);
      assertThat(store.roomBytes()).isPositive();
    }
  }

  /** RocksDB would merge these tables from the fourth on, and stop all writes at the 36th. */
  @Test
  void noCompactionBeginsUntilItFitsAndNoWriteWaitsForOne() throws Exception {
    try (var run = new Run(data, 1)) {
      var _ = isShortWith(Headroom.UNTOUCHED_BYTES, run);
      for (int i = 0; i < 40; i++) {
        run.apply(3, new Changes().put(new byte[] {1}, Damage.noise(i, 100_000)), 10 + i);
        run.checkpoint();
      }
      assertThat(run.folder.store().counters().diskBytes()).isGreaterThan(4_000_000);

      var _ = isShortWith(Long.MAX_VALUE, run);

      while (run.folder.store().counters().diskBytes() > 1_000_000) {
        Thread.sleep(1);
      }
    }
  }

  @Test
  void aSnapshotIsSmallUntilItTakesHalfOfWhatItsShardDoes() throws Exception {
    try (var run = new Run(data, 1)) {
      keepRows(run);
      RocksStore store = run.folder.store();
      var export = new CompletableFuture<Store.Export>();
      store.export(3, export::complete);
      var verdicts = new ArrayList<Boolean>();

      for (int third = 0; third < 2; third++) {
        var part = new CompletableFuture<Store.Part>();
        export.get().read(KEPT_BYTES / 3, part::complete);
        run.await(done -> store.stage(3, part.join().rows(), false, done));
        var isSmall = new CompletableFuture<Boolean>();
        store.isStagingSmall(3, isSmall::complete);
        verdicts.add(isSmall.get());
      }

      assertThat(verdicts).containsExactly(true, false);
    }
  }

  @Test
  void aCopyThatIsDroppedFreesItsOwnTablesThoughNoCompactionFits() throws Exception {
    try (var run = new Run(data, 1)) {
      keepRows(run);
      RocksStore store = run.folder.store();
      var export = new CompletableFuture<Store.Export>();
      store.export(3, export::complete);
      var part = new CompletableFuture<Store.Part>();
      export.get().read(2 * KEPT_BYTES, part::complete);
      export.get().close();
      run.await(done -> store.stage(4, part.join().rows(), false, done));
      run.await(done -> store.stage(4, new byte[0], true, done));
      run.await(done -> store.install(4, new LogPoint(1, 10), done));
      assertThat(store.counters().diskBytes()).isGreaterThan(2 * KEPT_BYTES);
      var _ = isShortWith(Headroom.UNTOUCHED_BYTES, run);

      run.await(done -> store.drop(4, done));

      while (store.counters().diskBytes() > 3 * KEPT_BYTES / 2) {
        Thread.sleep(1);
      }
      assertThat(store.get(3, new byte[] {1, 63})).hasSize(KEPT_BYTES / 64);
    }
  }

  private static boolean isShortWith(long freeBytes, Run run) {
    return new Headroom(() -> freeBytes, run.folder.store()).isShort();
  }

  private static void keepRows(Run run) {
    applyRows(run);
    run.checkpoint();
  }

  private static void applyRows(Run run) {
    var rows = new Changes();
    var random = new Random(1);
    for (int i = 0; i < 64; i++) {
      var value = new byte[KEPT_BYTES / 64];
      random.nextBytes(value);
      rows.put(new byte[] {1, (byte) i}, value);
    }
    run.apply(3, rows, 10);
  }
}
