package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.Changes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the turns of the present batch have written, in order, with the running turn's last. Only
 * the worker uses it. It is small enough to stay in the processor's cache, which the {@link
 * Overlay} is not, so a key that every turn writes goes to the overlay once a batch.
 */
final class Writes {
  private static final int BUCKETS_MIN = 16;

  private final List<Write> all;
  private @Nullable Write[] buckets;

  /** The running turn's writes begin here. */
  private int turnStart;

  private long turnBytes;
  private List<Key> abandoned = List.of();

  /** How many changes the running turn has begun and not ended. Its stack may overflow anywhere. */
  private int unfinished;

  /** Makes room for about as many writes as are expected. */
  Writes(int expected) {
    all = new ArrayList<>(expected + expected / 2);
    buckets = new Write[Math.max(1, 2 * Integer.highestOneBit(expected))];
  }

  /** Returns the newest indexed write of a key, or null. */
  @Nullable Write get(Key key, int hash) {
    Write write = buckets[hash & (buckets.length - 1)];
    while (write != null && !(write.hash == hash && write.key.equals(key))) {
      write = write.next;
    }
    return write;
  }

  void put(Key key, int hash, byte @Nullable [] value) {
    Write earlier = get(key, hash);
    if (earlier != null && earlier.isOfPresentTurn) {
      long bytes = Changes.sizeOf(key.bytes(), value);
      charge(bytes - earlier.entryBytes);
      earlier.value = value;
      earlier.entryBytes = (int) bytes;
      return;
    }
    var write = new Write(key, hash, true, value);
    write.earlier = earlier;
    beginAppend(write);
    if (all.size() > buckets.length) {
      reindex();
    } else {
      link(write);
    }
    unfinished--;
  }

  void putUnindexed(Key key, byte @Nullable [] value) {
    beginAppend(new Write(key, 0, false, value));
    unfinished--;
  }

  void beginChange() {
    unfinished++;
  }

  void endChange() {
    unfinished--;
  }

  /** Returns whether the running turn was interrupted in the middle of a change. */
  boolean isTorn() {
    return unfinished > 0;
  }

  /** Adds the deletion of all under a prefix, which only the log will see. */
  void abandon(Key prefix) {
    charge(Changes.sizeOf(prefix.bytes(), prefix.end().bytes()));
    abandoned = Stream.concat(abandoned.stream(), Stream.of(prefix)).toList();
  }

  /** Returns every write of the batch, oldest first. */
  List<Write> all() {
    return all;
  }

  /** Returns how much the running turn adds to an entry, which is 0 if it has written nothing. */
  long turnBytes() {
    return turnBytes;
  }

  boolean turnHasAnyIn(Key from, Key to) {
    for (int i = turnStart; i < all.size(); i++) {
      if (all.get(i).key.isIn(from, to)) {
        return true;
      }
    }
    return false;
  }

  /** Ends the running turn, whose writes become part of {@code entry}. */
  void commitTo(EntryBuilder entry) {
    for (; turnStart < all.size(); turnStart++) {
      Write write = all.get(turnStart);
      write.isOfPresentTurn = false;
      entry.add(write);
    }
    if (!abandoned.isEmpty()) {
      abandoned.forEach(entry::abandon);
      abandoned = List.of();
    }
    turnBytes = 0;
  }

  /** Forgets the running turn's writes. */
  void rollBack() {
    while (all.size() > turnStart) {
      Write write = all.removeLast();
      if (write.isIndexed) {
        buckets[write.hash & (buckets.length - 1)] = write.next;
      }
    }
    if (isTorn()) {
      reindex();
      unfinished = 0;
    }
    abandoned = List.of();
    turnBytes = 0;
  }

  private void beginAppend(Write write) {
    charge(write.entryBytes);
    unfinished++;
    all.add(write);
  }

  private void reindex() {
    buckets = new Write[Math.max(BUCKETS_MIN, 4 * Integer.highestOneBit(all.size()))];
    all.forEach(this::link);
  }

  private void link(Write write) {
    if (write.isIndexed) {
      int bucket = write.hash & (buckets.length - 1);
      write.next = buckets[bucket];
      buckets[bucket] = write;
    }
  }

  /** Fails a turn that is far too large to be saved, before its writes have filled the heap. */
  private void charge(long moreBytes) {
    if (turnBytes + moreBytes > 2L * EntryBuilder.BYTES_MAX) {
      throw EntryBuilder.tooLarge(turnBytes + moreBytes);
    }
    turnBytes += moreBytes;
  }
}
