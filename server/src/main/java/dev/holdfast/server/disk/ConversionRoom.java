package dev.holdfast.server.disk;

import dev.holdfast.host.folder.FolderRefusedException;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.server.store.RocksStore;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The free disk that converting a folder of an earlier format takes. A shard answers nobody until
 * it is converted, and no earlier release opens the folder again, so the room must be there first.
 */
final class ConversionRoom {
  /** The rows of this format, and of later ones, are used as they are. */
  static final int FIRST_UNCONVERTED_FORMAT = 6;

  private ConversionRoom() {}

  /**
   * The new rows may lie beside the old to the end, and the log grows meanwhile. {@link Headroom}
   * must then still find what it wants for a store of twice the size.
   */
  static long neededFor(long dataBytes) {
    return dataBytes
        + 2 * Headroom.WRITING_BYTES
        + Math.min(2 * dataBytes, RocksStore.COMPACTION_BYTES_MAX);
  }

  /** Refuses a folder unless its disk has room to convert what its {@code parts} hold. */
  static void require(Path folder, long freeBytes, String... parts) throws IOException {
    long dataBytes = 0;
    for (String part : parts) {
      dataBytes += Folders.bytesIn(folder.resolve(part));
    }
    long neededBytes = neededFor(dataBytes);
    if (freeBytes < neededBytes) {
      throw new FolderRefusedException(
          ("the data folder %s is of an earlier format, and converting it needs %d MB free on its"
                  + " disk, which has %d MB. The folder is unchanged: make room, or start the"
                  + " earlier release on it again")
              .formatted(folder, Math.ceilDiv(neededBytes, 1 << 20), freeBytes >> 20));
    }
  }
}
