package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.Message.CopyStatus.Stage;
import org.jspecify.annotations.Nullable;

/**
 * A busy owner's side of a snapshot that one of its followers, the donor, sends in its place. The
 * member runs the transfer ({@link DonorFetcher}), so any later owner finds it under way.
 */
final class DelegatedSnapshot {
  /** A donor that must apply first begins only when it is asked again. */
  private static final int ASKS_PER_HEARTBEAT = 4;

  private final Replica replica;
  private final NodeId node;
  private final Message.Addressee to;
  private final @Nullable NodeId donor;
  private final long wantedThrough;
  private long position;
  private long takenBytes;
  private long askedAt;
  private long heardAt;

  /** Null until the member has reported. */
  private @Nullable Stage stage;

  DelegatedSnapshot(Replica replica, NodeId node, Message.Addressee to, @Nullable NodeId donor) {
    this.replica = replica;
    this.node = node;
    this.to = to;
    this.donor = donor;
    wantedThrough = replica.copy.applying();
    position = replica.copy.log().base().position();
  }

  /**
   * The member may need the entries after this. Until it has reported, that is all that are kept.
   */
  long position() {
    return position;
  }

  /** How far the snapshot is expected to reach. */
  long expectedPosition() {
    return stage != null ? position : wantedThrough;
  }

  /** Whether the member can have installed a snapshot since it was probed. */
  boolean mayHaveBegun() {
    return donor != null || stage != null;
  }

  /**
   * Only a member that answers counts as waiting, or entries would be kept for a dead one for ever.
   */
  Seeding.Phase phase() {
    if (stage == Stage.INSTALLING) {
      return Seeding.Phase.INSTALLING;
    }
    boolean answers =
        stage != null && !replica.host.hasPassed(replica.host.settings.silenceNanos(), heardAt);
    return answers && takenBytes == 0 ? Seeding.Phase.WAITING : Seeding.Phase.TAKING;
  }

  void ask(boolean isUrgent) {
    askedAt = replica.host.now();
    var request = new Message.Donate(replica.shard(), replica.epoch(), to, wantedThrough, isUrgent);
    replica.host.send(node, new Message.CopyFrom(donor, request));
  }

  boolean isDueToAsk() {
    Host host = replica.host;
    return host.liveness.isUp(node)
        && host.hasPassed(host.settings.heartbeatNanos() / ASKS_PER_HEARTBEAT, askedAt);
  }

  /** Returns the size of the rows that the member has newly taken. */
  long onReport(Message.CopyStatus status) {
    position = status.through();
    stage = status.stage();
    heardAt = replica.host.now();
    long newBytes = Math.max(0, status.takenBytes() - takenBytes);
    takenBytes += newBytes;
    return newBytes;
  }
}
