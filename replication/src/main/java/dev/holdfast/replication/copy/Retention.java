package dev.holdfast.replication.copy;

import java.util.Collection;
import dev.holdfast.replication.Settings;
import java.util.Collections;
import java.util.Comparator;

/**
 * Bounds the applied entries that a node's copies keep for replicas that lag. The newest stay in
 * memory, for a follower that hiccups. The rest go to the archive, so that a replica which is away
 * costs disk and little heap. Whoever needs more than the archive may hold gets a snapshot.
 */
final class Retention {

  private final Collection<ReplicaLog> copies;
  private final Archiver archiver;
  private final long memoryBytesMax;
  private final long bytesMax;
  private boolean isArchiveBehind;

  /** {@code copies} is a live view of the node's copies. */
  Retention(Collection<ReplicaLog> copies, Archiver archiver, Settings settings) {
    this.copies = copies;
    this.archiver = archiver;
    memoryBytesMax = settings.unappliedBytesMax();
    bytesMax = settings.retainedBytesMax();
  }

  /** Whether entries stay in memory because the archive has yet to write the ones before them. */
  boolean isArchiveBehind() {
    return isArchiveBehind;
  }

  void tick() {
    long unpinnedBytes = 0;
    for (ReplicaLog copy : copies) {
      copy.retained().trim(copy.applied());
      unpinnedBytes += unpinnedBytes(copy);
    }
    if (unpinnedBytes > bytesMax) {
      ReplicaLog largest =
          Collections.max(copies, Comparator.comparingLong(Retention::unpinnedBytes));
      largest.retained().shed(largest.applied());
    }
    long memoryBytes = 0;
    for (ReplicaLog copy : copies) {
      memoryBytes += copy.retainedInMemory();
    }
    isArchiveBehind = memoryBytes > memoryBytesMax && archiver.isWriting();
    if (memoryBytes > memoryBytesMax && !isArchiveBehind) {
      evictLargest(memoryBytes - memoryBytesMax / 2);
    }
  }

  /** The copies that hold least keep theirs, since they would make many small blocks. */
  private void evictLargest(long bytes) {
    for (long left = bytes; left > 0; ) {
      ReplicaLog largest =
          Collections.max(copies, Comparator.comparingLong(ReplicaLog::retainedInMemory));
      left -= largest.retainedInMemory();
      largest.retained().evict(largest.applied());
    }
  }

  private static long unpinnedBytes(ReplicaLog copy) {
    return copy.retained().unpinnedBytes(copy.applied());
  }
}
