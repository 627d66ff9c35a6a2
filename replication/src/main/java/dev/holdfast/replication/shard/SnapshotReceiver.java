package dev.holdfast.replication.shard;

import dev.holdfast.replication.ReplicaEvent;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.port.Store;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Stages a snapshot's parts beside the copy, which stays whole, and stays a witness to all that it
 * has acknowledged, until the last part replaces it in one step.
 *
 * <p>A snapshot that the disk has no room for is thrown away, and its sender is told so (F1). A
 * disk that is out of room already takes only one that will free some, unless its shard needs it.
 */
final class SnapshotReceiver {
  private final Replica replica;
  private final Store store;
  private final Runnable onInstalled;

  private long transfer;
  private long expected;
  private boolean staging;
  private long stagedBytes;
  private boolean mustFreeRoom;
  private boolean isRefused;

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
    if (part.transfer() > transfer && part.sequence() == 0 && !part.isQuery()) {
      transfer = part.transfer();
      expected = 0;
      inHand.clear();
      staging = true;
      stagedBytes = 0;
      // The owner may lack a voter that this node hears, and then waits for no credit.
      mustFreeRoom = part.isOnCredit() && isOutOfDiskAndNotNeeded() && hearsRefusals(sender);
      isRefused = false;
      store.clearStaging(replica.shard());
    }
    if (isRefused && part.transfer() == transfer) {
      refuse(sender, part);
      return;
    }
    LogPoint last = part.last();
    if (part.transfer() != transfer && last != null && !replica.copy.lacks(last)) {
      confirm(sender, receiptOf(part)); // Another receiver installed it, and its receipt was lost.
    }
    RepairRoom room = replica.host.repairRoom;
    boolean isMissing =
        part.transfer() > transfer || (part.transfer() == transfer && part.sequence() >= expected);
    if (part.isQuery() && isMissing) {
      if (room.canStage()) {
        replica.host.send(sender, answerTo(part, true));
      }
      return;
    }
    if (part.transfer() != transfer || inHand.contains(part.sequence())) {
      return;
    }
    long bytes = part.rows().length;
    if (part.sequence() < expected) {
      confirm(sender, receiptOf(part));
    } else if (part.sequence() == expected
        && !replica.host.diskRoom.hasRoomForPart(bytes, stagedBytes)) {
      if (hearsRefusals(sender)) {
        refuse(sender, part);
      }
    } else if (part.sequence() == expected && room.tryStage(bytes)) {
      expected++;
      stagedBytes += bytes;
      inHand.add(part.sequence());
      store.stage(
          replica.shard(),
          part.rows(),
          part.last() != null,
          () -> {
            room.onStaged(bytes);
            if (mustFreeRoom && isOutOfDiskAndNotNeeded()) {
              weigh(sender, part);
            } else {
              onStaged(sender, part);
            }
          });
    }
  }

  /** How many parts of the present transfer have been taken. */
  long partsTaken() {
    return expected;
  }

  boolean hasRefused() {
    return isRefused;
  }

  /** Throws away what is staged, unless it is being installed. */
  void abandon() {
    if (staging) {
      staging = false;
      store.clearStaging(replica.shard());
    }
  }

  private boolean isOutOfDiskAndNotNeeded() {
    Host host = replica.host;
    List<ReplicaId> voters = replica.record().voters();
    return host.isOutOfDisk(host.self.node())
        && voters.stream()
                .map(ReplicaId::node)
                .filter(node -> host.liveness.isUp(node) && !host.isOutOfDisk(node))
                .count()
            > voters.size() / 2;
  }

  private void weigh(NodeId sender, Message.SnapshotPart part) {
    store.isStagingSmall(
        replica.shard(),
        isSmall -> {
          if (isSmall) {
            onStaged(sender, part);
          } else if (part.transfer() == transfer) {
            refuse(sender, part);
          }
        });
  }

  /** An earlier release would wait for minutes. It repeats a part until there is room instead. */
  private boolean hearsRefusals(NodeId sender) {
    return replica.host.speaks(sender, Message.SnapshotReceipt.REFUSAL_LINK_VERSION);
  }

  private void refuse(NodeId sender, Message.SnapshotPart part) {
    isRefused = true;
    abandon();
    replica.host.send(
        sender, Message.SnapshotReceipt.refusal(part.shard(), part.epoch(), part.transfer()));
  }

  private void onStaged(NodeId sender, Message.SnapshotPart part) {
    if (!staging || part.transfer() != transfer) {
      return; // What is staged now is another transfer's beginning, or nothing.
    }
    LogPoint last = part.last();
    Message.SnapshotReceipt receipt = receiptOf(part); // The part must not be held meanwhile.
    if (last == null && !part.isOnCredit()) {
      confirm(sender, receipt);
    } else if (last == null) {
      replica.host.repairCredit.spend(part.rows().length, () -> confirm(sender, receipt));
    } else if (replica.copy.lacks(last)) {
      staging = false;
      replica.copy.install(
          last,
          () -> {
            replica.report(ReplicaEvent.Kind.SNAPSHOT_INSTALLED);
            replica.ranking.onInstalled();
            confirm(sender, receipt);
            onInstalled.run();
          });
    } else {
      abandon();
      confirm(sender, receipt);
    }
  }

  private void confirm(NodeId sender, Message.SnapshotReceipt receipt) {
    if (receipt.transfer() == transfer) {
      inHand.remove(receipt.sequence());
    }
    replica.host.send(sender, receipt);
  }

  private static Message.SnapshotReceipt receiptOf(Message.SnapshotPart part) {
    return answerTo(part, false);
  }

  private static Message.SnapshotReceipt answerTo(Message.SnapshotPart part, boolean isMissing) {
    return new Message.SnapshotReceipt(
        part.shard(), part.epoch(), part.transfer(), part.sequence(), isMissing);
  }
}
