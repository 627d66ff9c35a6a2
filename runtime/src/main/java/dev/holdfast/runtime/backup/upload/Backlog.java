package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.log.ChangeReader;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The entries of one shard that are not uploaded yet. Each stores itself as a row, so they outlast
 * all that the shard does. The entry that logs the {@link Ledger} deletes those that it covers.
 * Barriers and the backup's own bookkeeping have no rows. See journal/the-backups-backlog.md.
 */
public final class Backlog {
  /**
   * Before this format, entries wait only in the log that replicas retain, which a restart drops.
   */
  static final int FIRST_FORMAT = 12;

  private static final long NOT_KEPT = Long.MAX_VALUE;
  private static final byte[] VOID = {};
  private static final int ROW_BYTES = 32;

  /** The deletion of a range slows the store down, so it is only for a large backlog. */
  private static final int SINGLE_DELETES_MAX = 16_384;

  /** All rows share one prefix, or they would fill the store's filters of prefixes. */
  private static final Key ROWS = Layout.UNSENT.raw(new byte[StoreReader.PREFIX_BYTES - 1]);

  private long after = NOT_KEPT;
  private long storedBytes;
  private long uploadedBytes;

  /** Some consecutive entries, of which the void ones are empty, and the size of their rows. */
  record Stretch(List<byte[]> entries, long bytes) {}

  Backlog(Head head) {
    head.record(Layout.BACKUP_BACKLOG)
        .ifPresent(in -> {
          after = in.number();
          storedBytes = in.number();
        });
  }

  /** Returns an entry of the log as it is uploaded. */
  public static byte[] unwrap(byte[] entry) {
    var change = new ChangeReader(entry);
    boolean isWrapped =
        change.next()
            && Arrays.equals(change.key(), Layout.BACKUP_BACKLOG.bytes())
            && change.next();
    return isWrapped ? Arrays.copyOfRange(entry, change.valueStart(), entry.length) : entry;
  }

  /** Returns the entry with which an owner that uploads nothing gives up the shard's backup. */
  static byte[] endingEntry() {
    return new Changes()
        .delete(Layout.BACKUP_LEDGER.bytes())
        .delete(Layout.BACKUP_BACKLOG.bytes())
        .deleteRange(Layout.UNSENT.bytes(), Layout.UNSENT.end().bytes())
        .toBytes();
  }

  /**
   * Reads applied entries: those after one position and through another, for about {@code
   * bytesMax}. It blocks.
   */
  static Stretch read(StoreReader store, int shard, long after, long through, long bytesMax) {
    var entries = new ArrayList<byte[]>();
    long[] bytes = {0};
    store.scan(
        shard,
        keyOf(after + 1),
        keyOf(through + 1),
        (key, entry) -> {
          fillUp(entries, Key.readNumber(new Key(key).after(ROWS)) - 1 - after);
          entries.add(entry);
          bytes[0] += entry.length + ROW_BYTES;
          return bytes[0] < bytesMax;
        });
    if (bytes[0] < bytesMax) {
      fillUp(entries, through - after);
    }
    return new Stretch(entries, bytes[0]);
  }

  boolean isKept() {
    return after != NOT_KEPT;
  }

  /** The entries up to this position have no rows. */
  long after() {
    return after;
  }

  long unsentBytes() {
    return storedBytes - uploadedBytes;
  }

  /** Has the entries after this position kept, if none are yet. */
  void beginAfter(long position) {
    after = Math.min(after, position);
  }

  /** Returns what to log at a position in place of an entry. */
  byte[] wrap(long position, byte[] entry) {
    if (!isKept() || entry.length == 0) {
      return entry;
    }
    storedBytes += entry.length + ROW_BYTES;
    return describe(new Changes(32)).keeping(keyOf(position), entry);
  }

  void onUploaded(long bytes) {
    uploadedBytes = Math.min(storedBytes, uploadedBytes + bytes);
  }

  /** Adds to an entry the deletion of the rows through a position, which have been uploaded. */
  void release(long through, Changes entry) {
    if (through - after > SINGLE_DELETES_MAX) {
      entry.deleteRange(keyOf(after + 1), keyOf(through + 1));
      after = through;
    }
    while (after < through) {
      entry.delete(keyOf(++after));
    }
    storedBytes -= uploadedBytes;
    uploadedBytes = 0;
    describe(entry);
  }

  private Changes describe(Changes entry) {
    byte[] row = new Encoder(20).number(after).number(storedBytes).toBytes();
    return entry.put(Layout.BACKUP_BACKLOG.bytes(), row);
  }

  private static void fillUp(List<byte[]> entries, long count) {
    while (entries.size() < count) {
      entries.add(VOID);
    }
  }

  private static byte[] keyOf(long position) {
    return ROWS.number(position).bytes();
  }
}
