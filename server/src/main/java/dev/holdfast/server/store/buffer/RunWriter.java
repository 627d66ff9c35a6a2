package dev.holdfast.server.store.buffer;

import static dev.holdfast.replication.port.StoreReader.PREFIX_BYTES;
import static dev.holdfast.server.store.buffer.SortedRun.OFFSET_BITS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Makes one {@link SortedRun} after another, and reuses its page buffer for them all. */
final class RunWriter {
  private static final int PAGE_BYTES = 1 << OFFSET_BITS;
  private static final int ROWS_PER_RESTART = 16;
  private static final int HASHES_MAX = 256;
  private static final int HEADER_BYTES_MAX = 15;

  private final List<byte[]> pages = new ArrayList<>();

  /**
   * Hashes wait here for the filter, because a loop that only adds them overlaps its cache misses.
   */
  private final long[] hashes = new long[HASHES_MAX];

  private byte[] page = new byte[2 * PAGE_BYTES];
  private int offset;
  private int[] restarts = new int[ROWS_PER_RESTART];
  private int restartCount;
  private RunFilter filter = new RunFilter(0);
  private int hashCount;
  private int rows;
  private long bytes;

  void begin(int rowsMax) {
    filter = new RunFilter(rowsMax);
    restartCount = 0;
    rows = 0;
    bytes = SortedRun.OVERHEAD_BYTES;
  }

  /**
   * Takes a row whose key is above all that the run has.
   *
   * @param sharedBytes the length of the longest prefix that it shares with the key before
   */
  void add(Row row, int sharedBytes) {
    int shared = sharedBytes;
    if (rows % ROWS_PER_RESTART == 0) {
      addRestart();
      shared = 0;
    }
    int rest = row.keyLength - shared;
    int end = offset + HEADER_BYTES_MAX + rest + row.valueLength();
    if (end > page.length) {
      page = Arrays.copyOf(page, end + PAGE_BYTES);
    }
    putVarint(shared);
    putVarint(rest);
    putVarint(row.valueLength + 1);
    put(row.key, shared, rest);
    put(row.valueArray, row.valueStart, row.valueLength());
    rows++;
    addHash(RunFilter.hash(row.key, row.keyLength));
    if (sharedBytes < PREFIX_BYTES && row.keyLength > PREFIX_BYTES) {
      addHash(RunFilter.hash(row.key, PREFIX_BYTES));
    }

    if (offset >= PAGE_BYTES) {
      endPage();
    }
  }

  SortedRun finish(KeyRanges deleted, int tier) {
    flushHashes();
    if (offset > 0) {
      endPage();
    }
    bytes += filter.bytes() + deleted.bytes() + (long) restartCount * Integer.BYTES;
    int[] points = Arrays.copyOf(restarts, restartCount);
    byte[][] written = pages.toArray(byte[][]::new);
    pages.clear();
    return new SortedRun(written, points, filter, deleted, rows, bytes, tier);
  }

  private void addHash(long hash) {
    hashes[hashCount++] = hash;
    if (hashCount == HASHES_MAX) {
      flushHashes();
    }
  }

  private void flushHashes() {
    filter.addAll(hashes, hashCount);
    hashCount = 0;
  }

  private void addRestart() {
    if (restartCount == restarts.length) {
      restarts = Arrays.copyOf(restarts, 2 * restartCount);
    }
    restarts[restartCount++] = (pages.size() << OFFSET_BITS) | offset;
  }

  private void endPage() {
    pages.add(Arrays.copyOf(page, offset));
    bytes += offset;
    offset = 0;
  }

  private void put(byte[] source, int start, int length) {
    System.arraycopy(source, start, page, offset, length);
    offset += length;
  }

  private void putVarint(int value) {
    int left = value;
    for (; left >= 0x80; left >>>= 7) {
      page[offset++] = (byte) (left | 0x80);
    }
    page[offset++] = (byte) left;
  }
}
