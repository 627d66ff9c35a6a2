package dev.holdfast.replication.shard;

import dev.holdfast.replication.Event;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.port.Store;

/**
 * Stages a snapshot's parts beside the copy, which stays whole, and stays a witness to all that it
 * has acknowledged, until the last part replaces it in one step.
 */
final class SnapshotReceiver {
  private final Replica replica;
  private final Store store;

  private long transfer;
  private long expected;
  private boolean busy;
  private boolean staging;

  SnapshotReceiver(Replica replica) {
    this.replica = replica;
    this.store = replica.host.ports.store();
  }

  void onPart(NodeId owner, Message.SnapshotPart part) {
    if (busy || replica.copy.isInstalling() || !replica.isAddressee(part.to())) {
      return;
    }
    if (part.transfer() > transfer && part.sequence() == 0) {
      transfer = part.transfer();
      expected = 0;
      staging = true;
      store.clearStaging(replica.shard());
    }
    if (part.transfer() != transfer) {
      return;
    }
    if (part.sequence() < expected) {
      confirm(owner, part);
    } else if (part.sequence() == expected) {
      expected++;
      busy = true;
      store.stage(replica.shard(), part.changes(), () -> onStaged(owner, part));
    }
  }

  /** Throws away what is staged, unless it is being installed. */
  void abandon() {
    if (staging) {
      staging = false;
      store.clearStaging(replica.shard());
    }
  }

  private void onStaged(NodeId owner, Message.SnapshotPart part) {
    if (!staging) {
      return;
    }
    LogPoint last = part.last();
    if (last == null && part.chunkBytes() == 0) {
      confirm(owner, part);
    } else if (last == null) {
      replica.host.repairCredit.spend(part.chunkBytes(), () -> confirm(owner, part));
    } else if (replica.copy.lacks(last)) {
      staging = false;
      replica.copy.install(
          last,
          () -> {
            replica.report(Event.Kind.SNAPSHOT_INSTALLED);
            confirm(owner, part);
          });
    } else {
      abandon();
      confirm(owner, part);
    }
  }

  private void confirm(NodeId owner, Message.SnapshotPart part) {
    busy = false;
    replica.host.send(
        owner,
        new Message.SnapshotReceipt(part.shard(), part.epoch(), part.transfer(), part.sequence()));
  }
}
