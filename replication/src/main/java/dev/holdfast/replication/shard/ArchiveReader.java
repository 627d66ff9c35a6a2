package dev.holdfast.replication.shard;

import dev.holdfast.replication.log.Entry;
import java.util.List;

/** Reads archived entries for one {@link Shipper}, and gives them out at the pace of repair. */
final class ArchiveReader {
  private final Replica replica;
  private final RepairPace pace;

  /** What is left of the block in hand: the entries after {@link #after}. */
  private List<Entry> entries = List.of();

  private long after;

  private boolean isReading;

  ArchiveReader(Replica replica) {
    this.replica = replica;
    pace = new RepairPace(replica);
  }

  /**
   * Returns the batch that follows {@code position} if it may be sent now. Otherwise it returns no
   * entries, and has the replica flushed when it is worth asking again.
   */
  List<Entry> poll(long position) {
    if (!isReading && (position != after || entries.isEmpty())) {
      read(position);
    }
    if (isReading) {
      return List.of();
    }
    int count = 0;
    int weight = 0;
    while (count < entries.size() && weight < replica.host.settings.batchBytes()) {
      weight += entries.get(count++).weight();
    }
    if (pace.pay(weight, weight, true) == RepairPace.Payment.NOT_YET) {
      return List.of();
    }
    List<Entry> batch = entries.subList(0, count);
    entries = List.copyOf(entries.subList(count, entries.size()));
    after += count;
    return batch;
  }

  /** Lets go of the block in hand. */
  void release() {
    entries = List.of();
  }

  private void read(long position) {
    isReading = true;
    replica
        .copy
        .retained()
        .read(
            position,
            read -> {
              isReading = false;
              after = position;
              entries = read;
              replica.flushSoon();
            });
  }
}
