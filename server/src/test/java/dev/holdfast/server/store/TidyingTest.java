package dev.holdfast.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Snapshot;

/** No test makes enough tables for RocksDB to begin a compaction of its own. */
class TidyingTest {
  private static final int MIB = 1 << 20;
  private static final Space SPACE = new Space(1);

  @TempDir Path folder;

  @BeforeAll
  static void loadLibrary(@TempDir Path scratch) throws IOException {
    Databases.loadLibrary(scratch);
  }

  @Test
  void rowsThatAreStillInMemoryNeedRoomForTheirFlushAndForItsCopy() throws IOException {
    try (Database database = Databases.create(folder.resolve("store"))) {
      putEightMib(database);

      tidy(database, 12);
      assertThat(database.diskBytes()).isLessThan(MIB);

      tidy(database, 18);
      assertThat(database.diskBytes()).isGreaterThan(8 * MIB);
    }
  }

  @Test
  void deletedRowsNeedNoRoom() throws IOException {
    try (Database database = withEightMibInTables()) {
      delete(database, 1, 8);

      tidy(database, 3);

      assertThat(database.diskBytes()).isLessThan(2 * MIB);
    }
  }

  @Test
  void deletedRowsThatArePinnedDo() throws IOException {
    try (Database database = withEightMibInTables()) {
      Snapshot pin = database.pin();
      delete(database, 1, 8);
      long bytes = database.diskBytes();

      tidy(database, 3);
      database.unpin(pin);

      assertThat(database.diskBytes()).isEqualTo(bytes);
    }
  }

  /** A compaction may rewrite rows level by level, and only one copy of them is counted. */
  @Test
  void theTablesThatItReplacesAreFreedAtOnceAndNotBitByBit() throws IOException {
    try (Database database = withEightMibInTables()) {
      putEightMib(database);
      database.flush();

      tidy(database, 20);

      assertThat(folder.resolve("store").toFile().list()).noneMatch(it -> it.endsWith(".trash"));
      assertThat(database.diskBytes()).isLessThan(9 * MIB);
    }
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void deletedRowsAreFreedThoughThereIsNoRoomToCopyTheOthers() throws IOException {
    try (Database database = withEightMibInTables()) {
      delete(database, 4, 8);

      tidy(database, 3);

      assertThat(database.diskBytes()).as("the known bug is gone").isGreaterThan(8 * MIB);
    }
    Assumptions.abort("known bug: journal/bugs/tidying-filled-the-disk.md");
  }

  private Database withEightMibInTables() throws IOException {
    Database database = Databases.create(folder.resolve("store"));
    putEightMib(database);
    database.flush();
    return database;
  }

  private static void tidy(Database database, long spareMib) {
    new Tidying(database, () -> spareMib * MIB).run();
  }

  /** Each row holds a mebibyte that cannot be compressed. */
  private static void putEightMib(Database database) {
    for (int row = 0; row < 8; row++) {
      var value = new byte[MIB];
      new Random(row).nextBytes(value);
      write(database, row, value);
    }
  }

  private static void delete(Database database, int from, int to) {
    for (int row = from; row < to; row++) {
      write(database, row, null);
    }
  }

  private static void write(Database database, int row, byte[] value) {
    var batch = new NativeBatch();
    batch.write(SPACE, new byte[] {(byte) row}, value);
    database.write(batch);
  }
}
