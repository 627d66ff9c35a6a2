package dev.holdfast.replication.shard;

import dev.holdfast.replication.Event;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.port.Store;
import java.util.HashSet;
import java.util.Set;

/**
 * Stages a snapshot's parts beside the copy, which stays whole, and stays a witness to all that it
 * has acknowledged, until the last part replaces it in one step.
 */
final class SnapshotReceiver {
  private final Replica replica;
  private final Store store;
  private final Runnable onInstalled;

  private long transfer;
  private long expected;
  private boolean staging;

  /** The parts that are being staged or paid for. The sender has only a few under way. */
  private final Set<Long> inHand = new HashSet<>();

  SnapshotReceiver(Replica replica, Runnable onInstalled) {
    this.replica = replica;
    this.store = replica.host.ports.store();
    this.onInstalled = onInstalled;
  }

  void onPart(NodeId sender, Message.SnapshotPart part) {
    if (replica.copy.isInstalling() || !replica.isAddressee(part.to())) {
      return;
    }
    if (part.transfer() > transfer && part.sequence() == 0) {
      transfer = part.transfer();
      expected = 0;
      inHand.clear();
      staging = true;
      store.clearStaging(replica.shard());
    }
    if (part.transfer() != transfer || inHand.contains(part.sequence())) {
      return;
    }
    if (part.sequence() < expected) {
      confirm(sender, part);
    } else if (part.sequence() == expected) {
      expected++;
      inHand.add(part.sequence());
      store.stage(replica.shard(), part.rows(), part.last() != null, () -> onStaged(sender, part));
    }
  }

  /** How many parts of the present transfer have been taken. */
  long partsTaken() {
    return expected;
  }

  /** Throws away what is staged, unless it is being installed. */
  void abandon() {
    if (staging) {
      staging = false;
      store.clearStaging(replica.shard());
    }
  }

  private void onStaged(NodeId sender, Message.SnapshotPart part) {
    if (!staging || part.transfer() != transfer) {
      return; // What is staged now is another transfer's beginning, or nothing.
    }
    LogPoint last = part.last();
    if (last == null && !part.isOnCredit()) {
      confirm(sender, part);
    } else if (last == null) {
      replica.host.repairCredit.spend(part.rows().length, () -> confirm(sender, part));
    } else if (replica.copy.lacks(last)) {
      staging = false;
      replica.copy.install(
          last,
          () -> {
            replica.report(Event.Kind.SNAPSHOT_INSTALLED);
            confirm(sender, part);
            onInstalled.run();
          });
    } else {
      abandon();
      confirm(sender, part);
    }
  }

  private void confirm(NodeId sender, Message.SnapshotPart part) {
    if (part.transfer() == transfer) {
      inHand.remove(part.sequence());
    }
    replica.host.send(
        sender,
        new Message.SnapshotReceipt(part.shard(), part.epoch(), part.transfer(), part.sequence()));
  }
}
