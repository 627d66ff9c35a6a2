package dev.holdfast.server.disk;

import static dev.holdfast.host.folder.Hashes.stir;

import dev.holdfast.host.folder.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One file of the write-ahead log, as a starting node finds it.
 *
 * <p>A log is one stream of bytes, cut into segments without regard for its records. A file's name
 * means nothing: its header says which part of which log it holds. So reusing a file takes no
 * rename, and no sync besides the one that its first records need anyway.
 *
 * @param header null if the file has never been used, or if its header is unreadable
 * @param sound it has its full size, and a header that is either readable or blank
 */
record Segment(Path file, @Nullable Header header, boolean sound) {
  static final int FILE_BYTES = 2 << 20;
  static final int HEADER_BYTES = 5 * Long.BYTES;
  static final int BODY_BYTES = FILE_BYTES - HEADER_BYTES;
  static final String SUFFIX = ".segment";

  /** "HFWAL", and then the format's version. */
  private static final long MAGIC = 0x484657414c_000001L;

  /** Says that the file holds {@code log} from the offset {@code index * BODY_BYTES} on. */
  record Header(LogId log, long index) {
    static @Nullable Header read(ByteBuffer in) {
      if (in.remaining() < HEADER_BYTES || in.getLong() != MAGIC) {
        return null;
      }
      var header = new Header(new LogId(in.getLong(), in.getLong()), in.getLong());
      return in.getLong() == header.checksum() ? header : null;
    }

    void write(ByteBuffer out) {
      out.putLong(MAGIC).putLong(log.run()).putLong(log.salt()).putLong(index).putLong(checksum());
    }

    private long checksum() {
      return stir(stir(stir(MAGIC, log.run()), log.salt()), index);
    }
  }

  static long indexOf(long offset) {
    return offset / BODY_BYTES;
  }

  /** Syncs and lists the segments in {@code folder}, which it makes if need be. */
  static List<Segment> list(Path folder) throws IOException {
    Folders.create(folder);
    Folders.sync(folder);
    var segments = new ArrayList<Segment>();
    for (Path file : Folders.list(folder)) {
      if (file.toString().endsWith(SUFFIX)) {
        segments.add(inspect(file));
      }
    }
    return segments;
  }

  private static Segment inspect(Path file) throws IOException {
    // D5: what a killed process wrote may be readable, and yet not on the disk.
    Folders.sync(file);
    try (var in = Files.newInputStream(file)) {
      byte[] start = in.readNBytes(HEADER_BYTES);
      Header header = Header.read(ByteBuffer.wrap(start));
      boolean legible = header != null || Arrays.equals(start, new byte[HEADER_BYTES]);
      return new Segment(file, header, legible && Files.size(file) == FILE_BYTES);
    }
  }
}
