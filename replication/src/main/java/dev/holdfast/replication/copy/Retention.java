package dev.holdfast.replication.copy;

import dev.holdfast.replication.Settings;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;

/**
 * Bounds the applied entries that a node's copies keep for replicas that lag. The newest stay in
 * memory, for a follower that hiccups. The rest go to the archive, so that a replica which is away
 * costs disk and little heap. Whoever needs more than the archive may hold gets a snapshot.
 */
final class Retention {
  private static final Held NOTHING = new Held(0, 0);

  private final Archiver archiver;
  private final long memoryBytesMax;
  private final long bytesMax;

  /** What each copy that keeps anything held when it last changed. */
  private final Map<ReplicaLog, Held> holders = new LinkedHashMap<>();

  private long unpinnedBytes;
  private long memoryBytes;
  private boolean isArchiveBehind;

  private record Held(long unpinnedBytes, long memoryBytes) {}

  Retention(Archiver archiver, Settings settings) {
    this.archiver = archiver;
    memoryBytesMax = settings.unappliedBytesMax();
    bytesMax = settings.retainedBytesMax();
  }

  /** Whether entries stay in memory because the archive has yet to write the ones before them. */
  boolean isArchiveBehind() {
    return isArchiveBehind;
  }

  long memoryBytes() {
    return memoryBytes;
  }

  /** To be called before a tick, for each copy that has changed since the last. */
  void review(ReplicaLog copy) {
    copy.retained().trim(copy.applied());
    note(copy, new Held(copy.retained().unpinnedBytes(copy.applied()), copy.retainedInMemory()));
  }

  void forget(ReplicaLog copy) {
    note(copy, NOTHING);
  }

  void tick() {
    if (unpinnedBytes > bytesMax) {
      relieve(Held::unpinnedBytes, RetainedLog::shed, () -> unpinnedBytes > bytesMax);
    }
    isArchiveBehind = memoryBytes > memoryBytesMax && archiver.isWriting();
    if (memoryBytes > memoryBytesMax && !isArchiveBehind) {
      // The copies that hold least keep theirs, since they would make many small blocks.
      relieve(Held::memoryBytes, RetainedLog::evict, () -> memoryBytes > memoryBytesMax / 2);
    }
  }

  /** Keeps applying the remedy to whichever copy holds most, for as long as that helps. */
  private void relieve(
      ToLongFunction<Held> size, ObjLongConsumer<RetainedLog> remedy, BooleanSupplier isNeeded) {
    record Holder(ReplicaLog copy, long bytes) {}
    var largestFirst = new PriorityQueue<>(Comparator.comparingLong(Holder::bytes).reversed());
    holders.forEach((copy, held) -> largestFirst.add(new Holder(copy, size.applyAsLong(held))));
    while (isNeeded.getAsBoolean() && !largestFirst.isEmpty()) {
      Holder largest = largestFirst.remove();
      remedy.accept(largest.copy.retained(), largest.copy.applied());
      review(largest.copy);
      long left = size.applyAsLong(holders.getOrDefault(largest.copy, NOTHING));
      if (left > 0 && left < largest.bytes) {
        largestFirst.add(new Holder(largest.copy, left));
      }
    }
  }

  private void note(ReplicaLog copy, Held now) {
    Held known = now.equals(NOTHING) ? holders.remove(copy) : holders.put(copy, now);
    Held before = Objects.requireNonNullElse(known, NOTHING);
    unpinnedBytes += now.unpinnedBytes - before.unpinnedBytes;
    memoryBytes += now.memoryBytes - before.memoryBytes;
  }
}
