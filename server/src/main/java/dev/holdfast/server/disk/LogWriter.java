package dev.holdfast.server.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;

/** Writes and syncs one run's log, a batch of records at a time. One thread uses it. */
final class LogWriter implements AutoCloseable {
  private static final int PAGE_BYTES = 4096;
  private static final int BUFFER_BYTES = 256 << 10;
  private static final byte[] BLANK_PAGE = new byte[PAGE_BYTES];

  private final LogId log;
  private final SegmentPool pool;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES + PAGE_BYTES);
  private final ByteBuffer header = ByteBuffer.allocate(RecordHeader.BYTES);
  private FileChannel file;

  /** Where in the file the buffer's contents belong. */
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
    var next = FileChannel.open(pool.take(), WRITE);
    position = 0;
    new Segment.Header(log, Segment.indexOf(offset)).write(buffer);
    return next;
  }

  private void sync() throws IOException {
    drain();
    file.force(false);
  }

  private void drain() throws IOException {
    int end = position + buffer.position();
    // To write part of a page that it has evicted, the kernel would first have to read it.
    buffer.put(BLANK_PAGE, 0, Math.floorMod(-end, PAGE_BYTES)).flip();
    while (buffer.hasRemaining()) {
      file.write(buffer, position + buffer.position());
    }
    buffer.clear();
    position = end;
  }
}
