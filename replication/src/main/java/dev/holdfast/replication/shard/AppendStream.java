package dev.holdfast.replication.shard;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.message.Message;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams an owner's log to a member whose own is known to agree with it, with many batches in
 * flight. Entries that have left memory come from the archive.
 */
final class AppendStream {
  /** Without these, a member could never gain on a shard that keeps the others' windows full. */
  private static final int CATCH_UP_BATCHES = 32;

  private final Replica replica;
  private final Host host;
  private final ShardLog log;
  private final NodeId node;
  private final Contact contact;
  private final BooleanSupplier isUrgent;

  private @Nullable ArchiveReader archive;
  private long sent;
  private long sentRound;
  private long sentCommitted;
  private long sentMark;
  private long activeAt;
  private boolean ackWanted = true;

  /** Whether the last append told the member to take its time. */
  private boolean isUnhurried;

  /** Begins after what the member has acknowledged. */
  AppendStream(Replica replica, NodeId node, Contact contact, BooleanSupplier isUrgent) {
    this.replica = replica;
    this.host = replica.host;
    this.log = replica.copy.log();
    this.node = node;
    this.contact = contact;
    this.isUrgent = isUrgent;
    sent = contact.acknowledged;
    activeAt = host.now();
  }

  /** What may be on its way to a member that is catching up. */
  static long catchUpWindowBytes(Settings settings) {
    return settings.windowBytes() + (long) CATCH_UP_BATCHES * settings.batchBytes();
  }

  /** Whether the next entries to send are in neither memory nor the archive. */
  boolean hasLostItsPlace() {
    return sent < log.base().position();
  }

  /** Whether the next entries to send are in memory. Only {@link #ship} sends any others. */
  boolean isInMemory() {
    return sent >= log.evicted();
  }

  boolean hasUnsent() {
    return sent < replica.copy.written();
  }

  /** Whether the member must be sent an append at the next flush, even an empty one. */
  boolean wantsAck() {
    return ackWanted;
  }

  /** Whether the member has acknowledged all that there is to tell. */
  boolean isAtRest() {
    return sent == log.end() && sentCommitted == committed() && !ackWanted && !awaitsAck();
  }

  void onAcknowledged() {
    activeAt = host.now();
  }

  /** For while the member is up. */
  void tick() {
    boolean overdue = host.hasPassed(host.settings.retryNanos(), activeAt);
    // An owner that falls idle still says how far the log is committed, so that followers can
    // apply.
    // Not at once, or a shard with a write every few ticks would send twice as much as it need.
    boolean idle = sent == log.end() && host.hasPassed(host.settings.heartbeatNanos(), activeAt);
    ackWanted |= (overdue && awaitsAck()) || (idle && sentCommitted < committed());
  }

  void ship(long round) {
    ackWanted |= isUnhurried && contact.acknowledged < sent && sent == log.end();
    while (sent < log.end() && hasWindow()) {
      List<Entry> batch = nextBatch();
      if (batch.isEmpty()) {
        break;
      }
      send(batch, round, true);
    }
    if (ackWanted || sentRound < round) {
      send(List.of(), round, true);
    }
  }

  /** Sends the committed entries that the member lacks. Nobody waits for their acknowledgment. */
  void shipUnawaited() {
    if (isInMemory() && sent < committed() && hasWindow()) {
      send(log.slice(sent, committed(), host.settings.batchBytes()), sentRound, false);
    }
  }

  /** Frees the block of the archive that is in hand. It is read again if the stream goes on. */
  void closeArchive() {
    if (archive != null) {
      archive.close();
      archive = null;
    }
  }

  void checkInvariants() {
    Invariant.check(sent <= log.end(), "sent beyond the log's end");
    Invariant.check(sentCommitted <= committed(), "told a follower of more than is durable");
  }

  /** Returns no entries while they are being read from the archive, or wait for their turn. */
  private List<Entry> nextBatch() {
    if (isInMemory()) {
      return log.slice(sent, log.end(), host.settings.batchBytes());
    }
    if (archive == null && host.liveness.isUp(node)) {
      archive = new ArchiveReader(replica, node, isUrgent);
    }
    return archive == null ? List.of() : archive.poll(sent);
  }

  private boolean awaitsAck() {
    // A follower that missed the last durable mark would keep its tail unapplied for ever, and that
    // can leave its node no room for the shards that it owns.
    return contact.acknowledged < sent
        || contact.echoedRound < sentRound
        || contact.echoedMark < sentMark
        || !contact.trusted;
  }

  /** A member that is catching up yields to whatever else fills the link; a live one does not. */
  private boolean hasWindow() {
    long inFlight = replica.copy.retained().weight(contact.acknowledged, sent);
    Settings settings = host.settings;
    return inFlight < (sent < committed() ? catchUpWindowBytes(settings) : settings.windowBytes())
        && (inFlight < settings.batchBytes() || host.ports.network().hasRoomForAppends(node));
  }

  private long committed() {
    return replica.copy.committed();
  }

  private void send(List<Entry> entries, long round, boolean isAwaited) {
    if (ackWanted || !awaitsAck()) {
      activeAt = host.now();
    }
    var append =
        new Message.Append(
            replica.shard(),
            replica.epoch(),
            contact.addressee,
            log.pointAt(sent),
            entries,
            committed(),
            replica.copy.retained().retainAfter(),
            round,
            contact.trustAt,
            isAwaited);
    if (isAwaited) {
      host.send(node, append);
    } else {
      host.sendLingering(node, append);
    }
    isUnhurried = !isAwaited;
    sent += entries.size();
    sentRound = round;
    sentCommitted = committed();
    sentMark = entries.isEmpty() ? sentCommitted : sentMark;
    ackWanted &= !isAwaited;
  }
}
