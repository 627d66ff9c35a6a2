package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.log.Entry;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Reads archived entries for one {@link FollowerProgress}, and gives them out at the pace of
 * repair.
 */
final class ArchiveReader {
  private final Replica replica;
  private final NodeId node;
  private final RepairPace pace;
  private final RepairRoom room;
  private final long transfer;

  /** What is left of the block in hand: the entries after {@link #after}. */
  private List<Entry> entries = List.of();

  private long after;

  private boolean isReading;
  private boolean isClosed;

  ArchiveReader(Replica replica, NodeId node, BooleanSupplier isUrgent) {
    this.replica = replica;
    this.node = node;
    pace = new RepairPace(replica, isUrgent);
    room = replica.host.repairRoom;
    transfer = replica.host.nextSerial();
  }

  /**
   * Returns the batch that follows {@code position} if it may be sent now. Otherwise it returns no
   * entries, and has the replica flushed when it is worth asking again.
   */
  List<Entry> poll(long position) {
    if (!isReading && (position != after || entries.isEmpty())) {
      askForRoom(position);
    }
    if (entries.isEmpty()) {
      return List.of();
    }
    int count = 0;
    int weight = 0;
    while (count < entries.size() && weight < replica.host.settings.batchBytes()) {
      weight += entries.get(count++).weight();
    }
    if (pace.pay(weight, true) == RepairPace.Payment.NOT_YET) {
      return List.of();
    }
    List<Entry> batch = entries.subList(0, count);
    entries = List.copyOf(entries.subList(count, entries.size()));
    after += count;
    room.release(node, weight);
    return batch;
  }

  void close() {
    isClosed = true;
    room.withdraw(transfer);
    dropBlock();
  }

  private void askForRoom(long position) {
    dropBlock();
    after = position;
    isReading = true;
    room.ask(
        transfer,
        node,
        () -> pace.isFree(replica.host.settings.batchBytes()),
        () -> replica.copy.retained().read(position, this::onRead));
  }

  private void onRead(List<Entry> block) {
    isReading = false;
    entries = isClosed ? List.of() : block;
    room.onRead(node, heldBytes());
    room.admit();
    replica.flushSoon();
  }

  private void dropBlock() {
    room.release(node, heldBytes());
    entries = List.of();
  }

  private long heldBytes() {
    return entries.stream().mapToLong(Entry::weight).sum();
  }
}
