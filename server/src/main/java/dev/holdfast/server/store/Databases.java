package dev.holdfast.server.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Makes a new {@link Database}, or opens one if it is sound. */
public final class Databases {
  /** A store that takes only moments to read is verified at every start. */
  private static final long ALWAYS_VERIFIED_BYTES_MAX = 256 << 20;

  private Databases() {}

  /** Unpacks the native library into {@code scratch}, which may be deleted afterwards. */
  public static void loadLibrary(Path scratch) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(scratch.toAbsolutePath().toString());
    RocksDB.loadLibrary();
  }

  static Database create(Path folder) throws IOException {
    var tuning = new Tuning(true);
    try {
      var rocks = RocksDB.open(tuning.options(), folder.toString());
      return new Database(folder, tuning, rocks, new Diagnosis(folder));
    } catch (RocksDBException e) {
      tuning.close();
      throw new IOException("cannot make a store in " + folder + ": " + e.getMessage(), e);
    }
  }

  /** Its compactions are held, since the disk may have no room for them. */
  static Database open(Path folder) throws IOException {
    var diagnosis = new Diagnosis(folder);
    if (Files.notExists(folder)) {
      throw new DamagedStoreException("it is missing");
    }
    if (diagnosis.wasFoundCorrupt()) {
      throw new DamagedStoreException("an earlier run found it corrupt");
    }
    deleteUnfinishedTables(folder);
    var tuning = new Tuning(false);
    tuning.options().setDisableAutoCompactions(true);
    RocksDB rocks = null;
    try {
      rocks = RocksDB.open(tuning.options(), folder.toString());
      if (diagnosis.isSuspect() || Database.tableBytes(rocks) <= ALWAYS_VERIFIED_BYTES_MAX) {
        rocks.verifyChecksum();
        diagnosis.acquit();
      }
      return new Database(folder, tuning, rocks, diagnosis);
    } catch (RocksDBException e) {
      if (rocks != null) {
        rocks.close();
      }
      tuning.close();
      throw diagnosis.explain(e);
    }
  }

  private static void deleteUnfinishedTables(Path folder) throws IOException {
    try (var tables = Files.newDirectoryStream(folder, "*" + Database.NEW_TABLE_SUFFIX)) {
      for (Path table : tables) {
        Files.delete(table);
      }
    }
  }
}
