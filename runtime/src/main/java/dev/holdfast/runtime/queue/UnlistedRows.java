package dev.holdfast.runtime.queue;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.LoggedRows;
import dev.holdfast.runtime.state.ObjectState;
import java.util.Arrays;

/**
 * The ready rows of an outbox that go to the log alone, and not into the object's tables. Such an
 * item is in hand from its first turn to its last, and nobody reads its row. See
 * journal/what-the-queues-cost.md.
 *
 * <p>The tables may lack a row that is in hand, since reading skips those anyway. But a read must
 * never find a row that has ended, as it would in a store that has yet to apply the deletion. So
 * before any read, the tables are told of the latest deletions, and they get all later ones of the
 * rows that the read may have seen.
 */
final class UnlistedRows {
  private static final int ENDED_MAX = 1024;

  private final ObjectState state;
  private final Key prefix;
  private final long ownership;

  private Ended ended = new Ended();
  private Ended endedBefore = new Ended();

  // The counts of the latest row, and of the latest that a read may have seen.
  private long latest;
  private long readThrough;

  /** Deletions that only the log has had. */
  private static final class Ended {
    long[] counts = {};
    int size;
    long stamp;
  }

  private record Added(Key prefix, Key number, Outbox.Row row, int valueLength)
      implements LoggedRows {
    @Override
    public void addTo(Changes section) {
      Encoder out = prefix.writeTo(section.beginPut(prefix.length() + number.length()));
      int end = number.writeTo(out).number(valueLength).size() + valueLength;
      Invariant.check(row.write(out).size() == end, "a row is not as long as it said");
    }
  }

  private record Deleted(Key prefix, Key number) implements LoggedRows {
    @Override
    public void addTo(Changes section) {
      number.writeTo(prefix.writeTo(section.beginDelete(prefix.length() + number.length())));
    }
  }

  UnlistedRows(ObjectState state, Key prefix, long ownership) {
    this.state = state;
    this.prefix = prefix;
    this.ownership = ownership;
  }

  /** Logs the row of a new item, whose number makes this key. */
  void add(ItemNumber number, Key key, Outbox.Row row, int valueLength) {
    latest = number.count();
    state.log(
        new Added(prefix, key, row, valueLength),
        Changes.sizeOfPut(prefix.length() + key.length(), valueLength));
  }

  /** Deletes a row that was {@linkplain #add added} here. */
  void remove(ItemNumber number) {
    if (number.count() > readThrough && makeRoom()) {
      ended.stamp = state.stamp();
      if (ended.size == ended.counts.length) {
        ended.counts = Arrays.copyOf(ended.counts, Math.max(2, 2 * ended.size));
      }
      ended.counts[ended.size++] = number.count();
      Key key = number.toKey();
      state.log(new Deleted(prefix, key), Changes.sizeOfDelete(prefix.length() + key.length()));
    } else {
      state.write(keyOf(number.count()), null);
    }
  }

  /** Gives the tables a row that an earlier turn added here. */
  void list(ItemNumber number, byte[] value) {
    // A deletion that was undone must not follow this.
    beforeRead();
    state.remember(keyOf(number.count()), value);
  }

  void beforeRead() {
    readThrough = latest;
    tellTables(endedBefore);
    tellTables(ended);
  }

  private void tellTables(Ended rows) {
    for (; rows.size > 0; rows.size--) {
      state.remember(keyOf(rows.counts[rows.size - 1]), null);
    }
  }

  private boolean makeRoom() {
    if (state.isStored(ended.stamp)) {
      ended.size = 0;
    }
    if (ended.size == ENDED_MAX && (endedBefore.size == 0 || state.isStored(endedBefore.stamp))) {
      Ended free = endedBefore;
      endedBefore = ended;
      free.size = 0;
      ended = free;
    }
    return ended.size < ENDED_MAX;
  }

  private Key keyOf(long count) {
    return prefix.numbers(ownership, count);
  }
}
