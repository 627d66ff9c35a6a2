package dev.holdfast.server.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes and syncs one run's log, a batch of records at a time. One thread uses it. */
final class LogWriter implements AutoCloseable {
  private static final int PAGE_BYTES = 4096;
  private static final int BUFFER_BYTES = 256 << 10;
  private static final byte[] BLANK_PAGE = new byte[PAGE_BYTES];

  private final LogId log;
  private final SegmentPool pool;
  private final ByteBuffer buffer =
      ByteBuffer.allocateDirect(BUFFER_BYTES + PAGE_BYTES).alignedSlice(PAGE_BYTES);
  private final ByteBuffer header = ByteBuffer.allocate(RecordHeader.BYTES);
  private @Nullable Set<OpenOption> options;
  private FileChannel file;

  /** Where in the file the buffer's contents belong. It is the start of a page. */
  private int position;

  private long offset;

  /** Syncs the first segment's header, so that an empty log can be told from a missing one. */
  LogWriter(LogId log, SegmentPool pool) throws IOException {
    this.log = log;
    this.pool = pool;
    file = beginSegment();
    sync();
  }

  /** Returns once all of {@code records} are on disk. */
  void write(List<byte[]> records) throws IOException {
    long synced = offset;
    for (byte[] record : records) {
      RecordHeader.of(record, Math.toIntExact(offset - synced)).write(header.clear(), log, offset);
      put(header.array());
      put(record);
    }
    sync();
  }

  long end() {
    return offset;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void put(byte[] bytes) throws IOException {
    int done = 0;
    while (done < bytes.length) {
      if (roomInFile() == 0) {
        sync();
        file.close();
        file = beginSegment();
      } else if (roomInBuffer() == 0) {
        drain();
      }
      int count = Math.min(bytes.length - done, Math.min(roomInFile(), roomInBuffer()));
      buffer.put(bytes, done, count);
      done += count;
      offset += count;
    }
  }

  private int roomInFile() {
    return Segment.FILE_BYTES - position - buffer.position();
  }

  private int roomInBuffer() {
    return BUFFER_BYTES - buffer.position();
  }

  private FileChannel beginSegment() throws IOException {
    var next = open(pool.take());
    position = 0;
    new Segment.Header(log, Segment.indexOf(offset)).write(buffer);
    return next;
  }

  private FileChannel open(Path file) throws IOException {
    if (options == null) {
      options = optionsFor(file);
    }
    return FileChannel.open(file, options);
  }

  /** Past the page cache, which costs a fifth of a sync's CPU, if the file system allows it. */
  private static Set<OpenOption> optionsFor(Path file) {
    try {
      if (PAGE_BYTES % Files.getFileStore(file).getBlockSize() == 0) {
        // By name, since the option is the JDK's own and no part of the standard.
        var extended = Class.forName("com.sun.nio.file.ExtendedOpenOption");
        var direct = Set.of(WRITE, (OpenOption) extended.getField("DIRECT").get(null));
        FileChannel.open(file, direct).close();
        return direct;
      }
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException refused) {
      // The same writes work through the cache, and any real trouble shows there too.
    }
    return Set.of(WRITE);
  }

  private void sync() throws IOException {
    long a = System.nanoTime();
    drain();
    long b = System.nanoTime();
    file.force(false);
    dev.holdfast.server.loop.Trace.note("sync", a, System.nanoTime() - a, "" + (b - a));
  }

  /** Writes whole pages. The last stays in the buffer until it is full, and is written again. */
  private void drain() throws IOException {
    int filled = buffer.position();
    buffer.put(BLANK_PAGE, 0, Math.floorMod(-filled, PAGE_BYTES)).flip();
    while (buffer.hasRemaining()) {
      file.write(buffer, position + buffer.position());
    }
    int whole = filled - filled % PAGE_BYTES;
    buffer.limit(filled).position(whole).compact();
    position += whole;
  }
}
