package dev.holdfast.coordinator.ensemble;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.zip.Adler32;
import org.apache.jute.BinaryInputArchive;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.SerializeUtils;

/**
 * Cuts off the unsynced end of ZooKeeper's log, of which a power cut may keep any parts (D5).
 * ZooKeeper itself allows only for a write that has lost its end.
 */
final class TornTail {
  private static final int FILE_HEADER_BYTES = 16;

  /** A record's checksum, length and end mark. */
  private static final int FRAME_BYTES = Long.BYTES + Integer.BYTES + 1;

  private TornTail() {}

  /** Throws, and changes nothing, if the file with that transaction is damaged before its end. */
  static void cutAfter(long zxid, List<Path> files) throws IOException {
    var logs = new TreeMap<Long, Path>();
    for (Path file : files) {
      long first = Util.getZxidFromName(file.getFileName().toString(), FileTxnLog.LOG_FILE_PREFIX);
      if (first >= 0) {
        logs.put(first, file);
      }
    }
    var last = logs.floorEntry(zxid);
    if (last != null) {
      long length = lengthThrough(zxid, last.getValue());
      try (var file = new RandomAccessFile(last.getValue().toFile(), "rw")) {
        file.setLength(length);
      }
    }
    for (Path later : logs.tailMap(zxid, false).values()) {
      Files.delete(later);
    }
  }

  /** The file ends before that transaction if the member has it from a snapshot. */
  private static long lengthThrough(long zxid, Path log) throws IOException {
    try (var in = new BufferedInputStream(Files.newInputStream(log))) {
      in.skipNBytes(FILE_HEADER_BYTES);
      var records = BinaryInputArchive.getArchive(in);
      long length = FILE_HEADER_BYTES;
      while (in.available() > 0) {
        long expected = records.readLong("checksum");
        byte[] record = Util.readTxnBytes(records);
        if (record == null || record.length == 0) {
          break;
        }
        var checksum = new Adler32();
        checksum.update(record);
        if (checksum.getValue() != expected) {
          throw new IOException(log + " has a bad record at " + length + ", which was synced");
        }
        length += FRAME_BYTES + record.length;
        if (SerializeUtils.deserializeTxn(record).getHeader().getZxid() >= zxid) {
          return length;
        }
      }
      return Files.size(log);
    }
  }
}
