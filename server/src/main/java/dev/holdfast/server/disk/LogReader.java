package dev.holdfast.server.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads an earlier run's log, and judges how it ends (D5).
 *
 * <p>Only one write is ever unsynced, and a power cut may keep any parts of it. So intact records
 * after a broken one prove nothing, unless they were written in a later sync.
 */
final class LogReader {
  private final LogId log;
  private final NavigableMap<Long, Segment> segments = new TreeMap<>();
  private final boolean anyUnsound;
  private long loadedIndex = -1;
  private byte[] loadedBody = new byte[0];

  /** The intact records from some offset on, and the offset after them. */
  record Tail(Iterable<byte[]> records, long end, boolean damaged) {}

  LogReader(List<Segment> files, LogId log) {
    this.log = log;
    for (Segment file : files) {
      Segment.Header header = file.header();
      if (header != null && header.log().equals(log)) {
        segments.putIfAbsent(header.index(), file);
      }
    }
    anyUnsound = files.stream().anyMatch(file -> !file.sound());
  }

  /** The files that hold this log. */
  List<Segment> segments() {
    return List.copyOf(segments.values());
  }

  Tail read(long from) throws IOException {
    long end = from;
    for (byte[] record = recordAt(end); record != null; record = recordAt(end)) {
      end += RecordHeader.BYTES + record.length;
    }
    return new Tail(between(from, end), end, isMissing(from) || isCutAt(end) || wasSyncedPast(end));
  }

  /** The log may be longer than the heap, so each pass reads it from the files again. */
  private Iterable<byte[]> between(long from, long end) {
    return () ->
        new Iterator<>() {
          private long offset = from;

          @Override
          public boolean hasNext() {
            return offset < end;
          }

          @Override
          public byte[] next() {
            byte[] record = readAgain(offset);
            offset += RecordHeader.BYTES + record.length;
            return record;
          }
        };
  }

  private byte[] readAgain(long offset) {
    try {
      byte[] record = recordAt(offset);
      if (record == null) {
        throw new IOException("the log has changed at offset " + offset + " since it was checked");
      }
      return record;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An offset on a boundary is vouched for by either segment: the later may not have begun. */
  private boolean isMissing(long from) {
    return !segments.containsKey(Segment.indexOf(from))
        && !segments.containsKey(Segment.indexOf(Math.max(0, from - 1)));
  }

  /** Whether the next record runs into a file that is short or unreadable. No crash does that. */
  private boolean isCutAt(long end) throws IOException {
    RecordHeader next = headerAt(end);
    int needed = RecordHeader.BYTES + (next == null ? 0 : next.length());
    return anyUnsound && bytesAt(end, needed) == null;
  }

  private boolean wasSyncedPast(long end) throws IOException {
    for (long index : segments.tailMap(Segment.indexOf(end), true).keySet()) {
      long start = index * Segment.BODY_BYTES;
      var body = ByteBuffer.wrap(body(index));
      for (int at = (int) Math.max(0, end - start); at < body.limit(); at++) {
        long offset = start + at;
        RecordHeader header =
            at + RecordHeader.BYTES <= body.limit()
                ? RecordHeader.read(body, at, log, offset)
                : headerAt(offset);
        if (header != null && offset - header.unsyncedBytes() > end && recordAt(offset) != null) {
          return true;
        }
      }
    }
    return false;
  }

  private byte @Nullable [] recordAt(long offset) throws IOException {
    RecordHeader header = headerAt(offset);
    if (header == null) {
      return null;
    }
    byte[] record = bytesAt(offset + RecordHeader.BYTES, header.length());
    return record != null && header.describes(record) ? record : null;
  }

  private @Nullable RecordHeader headerAt(long offset) throws IOException {
    byte[] bytes = bytesAt(offset, RecordHeader.BYTES);
    return bytes == null ? null : RecordHeader.read(ByteBuffer.wrap(bytes), 0, log, offset);
  }

  /** Null if any of them lie in a segment that is missing, or past the end of one that is short. */
  private byte @Nullable [] bytesAt(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    int filled = 0;
    while (filled < length) {
      byte[] body = body(Segment.indexOf(offset + filled));
      int at = (int) ((offset + filled) % Segment.BODY_BYTES);
      int count = Math.min(length - filled, body.length - at);
      if (count <= 0) {
        return null;
      }
      System.arraycopy(body, at, bytes, filled, count);
      filled += count;
    }
    return bytes;
  }

  private byte[] body(long index) throws IOException {
    Segment segment = segments.get(index);
    if (segment == null) {
      return new byte[0];
    }
    if (index != loadedIndex) {
      try (var in = Files.newInputStream(segment.file())) {
        in.skipNBytes(Segment.HEADER_BYTES);
        loadedBody = in.readNBytes(Segment.BODY_BYTES);
        loadedIndex = index;
      }
    }
    return loadedBody;
  }
}
