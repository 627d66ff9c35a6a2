package dev.holdfast.simulator.disk;

import java.util.ArrayList;
import java.util.List;

/** One run's write-ahead log. Records past {@link #synced} are only in memory. */
final class LogFile {
  private static final int HEADER_BYTES = 8;

  record Item(long offset, byte[] bytes) {
    long end() {
      return offset + HEADER_BYTES + bytes.length;
    }
  }

  private final List<Item> items = new ArrayList<>();
  private long start;
  private long synced;
  private long end;
  private boolean visiblyCut;

  long end() {
    return end;
  }

  long keptBytes() {
    return end - start;
  }

  long synced() {
    return synced;
  }

  void append(byte[] record) {
    var item = new Item(end, record);
    items.add(item);
    end = item.end();
  }

  void markSynced(long offset) {
    synced = Math.max(synced, offset);
  }

  void trim(long offset) {
    items.removeIf(item -> item.end() <= offset);
    start = Math.max(start, offset);
  }

  /** Keeps the records that end by {@code offset}, and returns whether any was dropped. */
  boolean cutAt(long offset) {
    long before = end;
    while (!items.isEmpty() && items.getLast().end() > offset) {
      end = items.removeLast().offset();
    }
    synced = Math.min(synced, end);
    return end < before;
  }

  /** Intact records lie beyond the cut, so a reader can tell that it is no torn tail. */
  void markVisiblyCut() {
    visiblyCut = true;
  }

  boolean isDamagedFrom(long offset) {
    return visiblyCut || offset < start;
  }

  List<byte[]> between(long from, long to) {
    int first = items.size();
    while (first > 0 && items.get(first - 1).offset() >= from) {
      first--;
    }
    var records = new ArrayList<byte[]>();
    for (int i = first; i < items.size() && items.get(i).end() <= to; i++) {
      records.add(items.get(i).bytes());
    }
    return records;
  }

  LogFile copy() {
    var copy = new LogFile();
    copy.items.addAll(items);
    copy.start = start;
    copy.synced = synced;
    copy.end = end;
    copy.visiblyCut = visiblyCut;
    return copy;
  }
}
