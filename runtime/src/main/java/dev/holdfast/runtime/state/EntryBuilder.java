package dev.holdfast.runtime.state;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.Tenure;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the writes of an object's finished turns, and makes one log entry of them. A write that a
 * later one replaces is left out. The worker and the loop both use it, under their batch's lock.
 */
public final class EntryBuilder {
  /** What one turn, or one batch, may write. The rest of an entry is for its section's label. */
  static final int BYTES_MAX = Tenure.ENTRY_BYTES_MAX - 512;

  /** Any further tables share the last run. */
  private static final int RUNS_MAX = 32;

  private final byte[] label;
  private final List<Group> groups = new ArrayList<>(0);
  private final List<Key> abandoned = new ArrayList<>(0);
  private long bytes;
  private long replacedBytes;

  /** The entries that the overlay has not been given yet. */
  private final List<BatchEntry> built = new ArrayList<>(0);

  /** The writes to one table, oldest first. */
  private static final class Group {
    final int table;
    final Write first;
    Write last;
    Key least;
    Key greatest;

    Group(int table, Write first) {
      this.table = table;
      this.first = first;
      last = first;
      least = first.key;
      greatest = first.key;
    }

    void add(Write write) {
      last.nextInTable = write;
      last = write;
      if (write.earlier != null && !write.earlier.isLogged) {
        return; // The bounds have its key already.
      }
      if (greatest.isBelow(write.key)) {
        greatest = write.key;
      } else if (write.key.isBelow(least)) {
        least = write.key;
      }
    }
  }

  EntryBuilder(byte[] label) {
    this.label = label;
  }

  static IllegalStateException tooLarge(long bytes) {
    return new IllegalStateException("a turn may write " + BYTES_MAX + " bytes, not " + bytes);
  }

  /** Returns how much has been written since the last entry, replaced writes included. */
  public long bytes() {
    return bytes;
  }

  /** Returns whether one entry can hold that and {@code moreBytes}. */
  public boolean hasRoomFor(long moreBytes) {
    return bytes + moreBytes <= BYTES_MAX;
  }

  /** Returns the entry, or null if nothing has been written, and begins the next. */
  public byte @Nullable [] build() {
    if (bytes == 0) {
      return null;
    }
    long size = 1L + Encoder.sizeOf(label.length) + label.length + bytes - replacedBytes;
    var changes = new Changes((int) size).section(label);
    var runs = new ArrayList<BatchEntry.Run>(groups.size());
    groups.forEach(group -> runs.add(encode(group, changes)));
    // Last is as good as in order, since no turn writes under a prefix that has been abandoned.
    abandoned.forEach(prefix -> changes.deleteRange(prefix.bytes(), prefix.end().bytes()));
    byte[] entry = changes.toBytes();
    built.add(new BatchEntry(entry, runs));
    groups.clear();
    abandoned.clear();
    bytes = 0;
    replacedBytes = 0;
    return entry;
  }

  void add(Write write) {
    if (write.earlier != null) {
      write.earlier.isReplaced = true;
      replacedBytes += write.earlier.isLogged ? 0 : write.earlier.entryBytes;
    }
    bytes += write.entryBytes;
    int table = Layout.tableOf(write.key);
    for (int i = 0; i < groups.size(); i++) {
      if (groups.get(i).table == table || i == RUNS_MAX - 1) {
        groups.get(i).add(write);
        return;
      }
    }
    groups.add(new Group(table, write));
  }

  void abandon(Key prefix) {
    abandoned.add(prefix);
    bytes += Changes.sizeOf(prefix.bytes(), prefix.end().bytes());
  }

  /** Returns the entries that have been built since the last call, oldest first. */
  public List<BatchEntry> takeBuilt() {
    Invariant.check(bytes == 0, "a batch has ended with writes that are in no entry");
    List<BatchEntry> taken = List.copyOf(built);
    built.clear();
    return taken;
  }

  private static BatchEntry.Run encode(Group group, Changes changes) {
    int start = changes.sizeBytes();
    for (Write write = group.first; write != null; write = write.nextInTable) {
      write.isLogged = true;
      if (write.isReplaced) {
        continue;
      }
      if (write.value == null) {
        changes.delete(write.key.bytes());
      } else {
        changes.put(write.key.bytes(), write.value);
      }
    }
    return new BatchEntry.Run(group.least, group.greatest, start, changes.sizeBytes());
  }
}
