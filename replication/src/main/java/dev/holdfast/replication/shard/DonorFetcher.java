package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.Message.CopyStatus.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a snapshot from the {@link Donor} that an owner has named, and goes on with it under any
 * later owner that asks for one. An epoch has one try. After that its owner sends its own, so that
 * a late request can never mix two transfers in the one staging area.
 */
final class DonorFetcher {
  /** A donor that is up may send nothing for this many silences, as while its store drains. */
  private static final int TIMEOUT = 15;

  private final Replica replica;
  private final Host host;
  private @Nullable Transfer transfer;
  private long spentEpoch;

  private final class Transfer {
    final NodeId donor;
    final long through;
    final SnapshotReceiver receiver = new SnapshotReceiver(replica, () -> endIfCurrent(this));

    /** Each run numbers its transfers afresh, so only one run's parts may be taken. */
    @Nullable Peer run;

    Stage stage = Stage.TAKING;
    long takenBytes;
    long progressAt = host.now();

    Transfer(NodeId donor, long through) {
      this.donor = donor;
      this.through = through;
    }

    boolean isStuck() {
      int silences = host.liveness.isUp(donor) ? TIMEOUT : 1;
      return !replica.copy.isInstalling()
          && host.hasPassed(silences * host.settings.silenceNanos(), progressAt);
    }
  }

  DonorFetcher(Replica replica) {
    this.replica = replica;
    this.host = replica.host;
  }

  /** Begins a transfer unless one is under way, and tells the owner how it stands. */
  void onOrder(NodeId owner, Message.CopyFrom order) {
    NodeId donor = order.donor();
    if (transfer == null && donor != null && spentEpoch < replica.epoch()) {
      transfer = new Transfer(donor, order.request().through());
    } else if (transfer != null && (transfer.isStuck() || transfer.receiver.hasRefused())) {
      end();
    }
    int shard = replica.shard();
    long epoch = replica.epoch();
    if (transfer == null) {
      host.send(owner, new Message.CopyStatus(shard, epoch, replica.incarnation, 0, 0, Stage.OVER));
      return;
    }

    host.send(
        transfer.donor,
        new Message.Donate(
            shard, epoch, replica.addressee(), transfer.through, order.request().isUrgent()));
    host.send(
        owner,
        new Message.CopyStatus(
            shard,
            epoch,
            replica.incarnation,
            transfer.through,
            transfer.takenBytes,
            transfer.stage));
  }

  boolean fetchesFrom(Peer peer) {
    return transfer != null
        && transfer.donor.equals(peer.node())
        && (transfer.run == null || transfer.run.equals(peer));
  }

  void onPart(Peer from, Message.SnapshotPart part) {
    Transfer current = transfer;
    if (current != null) {
      current.run = from;
      long taken = current.receiver.partsTaken();
      current.receiver.onPart(from.node(), part);
      if (current.receiver.partsTaken() != taken) {
        current.takenBytes += part.rows().length;
        current.stage = part.last() == null ? Stage.TAKING : Stage.INSTALLING;
        current.progressAt = host.now();
      }
    }
  }

  /** Throws away what is staged, and begins nothing more in this epoch. */
  void end() {
    spentEpoch = replica.epoch();
    if (transfer != null) {
      transfer.receiver.abandon();
      transfer = null;
    }
  }

  private void endIfCurrent(Transfer installed) {
    if (installed.equals(transfer)) {
      end();
    }
  }
}
