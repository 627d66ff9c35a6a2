package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Sends snapshots to the members that ask for them ({@link DonorFetcher}). A snapshot holds only
 * committed entries, so it goes on through takeovers, whichever role this replica gets.
 */
final class Donor {
  private final Replica replica;
  private final Host host;
  private final SortedMap<NodeId, Transfer> transfers = new TreeMap<>();

  private final class Transfer {
    final SnapshotSender sender;
    Message.Donate request;
    long askedAt = host.now();

    Transfer(NodeId node, Message.Donate first) {
      request = first;
      sender =
          new SnapshotSender(replica, node, first.to(), () -> request.isUrgent(), () -> stop(node));
    }
  }

  Donor(Replica replica) {
    this.replica = replica;
    this.host = replica.host;
  }

  void onRequest(NodeId from, Message.Donate request) {
    Transfer transfer = transfers.get(from);
    if (transfer != null
        && transfer.request.to().equals(request.to())
        && transfer.sender.position() >= request.through()) {
      transfer.request = request;
      transfer.askedAt = host.now();
      transfer.sender.repeatOverdue();
      return;
    }
    stop(from);
    LogPoint stored = replica.copy.log().pointAt(replica.copy.applying());
    // Without an entry of this epoch, the store might hold writes that were given up as lost (D4).
    if (stored.epoch() == replica.epoch()
        && stored.position() >= request.through()
        && !replica.copy.isInstalling()) {
      transfer = new Transfer(from, request);
      transfers.put(from, transfer);
      transfer.sender.start();
    } else {
      host.copies.applySoon();
    }
  }

  void onReceipt(NodeId from, Message.SnapshotReceipt receipt) {
    Transfer transfer = transfers.get(from);
    if (transfer != null) {
      transfer.sender.onReceipt(receipt);
    }
  }

  boolean isIdle() {
    return transfers.isEmpty();
  }

  /** Sends what new writes or credit have paid for, and ends the transfers that nobody wants. */
  void advance() {
    if (!transfers.isEmpty()) {
      new TreeMap<>(transfers)
          .forEach((node, transfer) -> {
            if (host.hasPassed(host.settings.repairGraceNanos(), transfer.askedAt)) {
              stop(node);
            } else {
              transfer.sender.advance();
            }
          });
    }
  }

  void stop() {
    List.copyOf(transfers.keySet()).forEach(this::stop);
  }

  void stop(NodeId node) {
    Transfer transfer = transfers.remove(node);
    if (transfer != null) {
      transfer.sender.stop();
    }
  }
}
