package dev.holdfast.replication.shard;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.copy.ReplicaLog;
import dev.holdfast.replication.copy.RetainedLog;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.recovery.Trust;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ships an owner's log to one other member. It first asks where that member's log stands, sends a
 * snapshot if the entries that it lacks are gone, and then streams, with many batches in flight.
 * Entries that have left memory come from the archive.
 */
final class FollowerProgress {
  /** Without these, a member could never gain on a shard that keeps the others' windows full. */
  private static final int CATCH_UP_BATCHES = 32;

  /** Several times what a lingering append, its sync and its acknowledgment may take. */
  private static final long EXCUSED_NANOS = 10 * Piggyback.WAIT_NANOS_MAX;

  private final Replica replica;
  private final Host host;
  private final ShardLog log;
  private final RetainedLog retained;
  private final RepairPace repairPace;
  private final NodeId node;

  /** The version of the record from which on the node has been a member without a break. */
  private final long memberSince;

  private @Nullable Contact contact;
  private boolean streaming;
  private @Nullable SnapshotSender snapshot;
  private @Nullable ArchiveReader archive;
  private @Nullable Seeding seeding;

  private long needsAfter;
  private long sent;
  private long sentRound;
  private long sentDurable;
  private long sentMark;
  private boolean ackWanted;

  /** Whether the last append told the member to take its time. */
  private boolean isUnhurried;

  /** Whether it is waiting for other traffic to the member (see {@link Piggyback}). */
  private boolean isLingering;

  private long excusedUntil;

  private long activeAt;
  private long recordSentAt;

  /** What is known of one copy in one run of the member. None of it carries over to the next. */
  private static final class Contact {
    final ReplicaId disk;
    final Message.Addressee addressee;
    final long trustAt;

    long acknowledged;
    long echoedRound;
    long echoedMark;
    long savedVersion;
    boolean trusted;

    Contact(Peer peer, long incarnation, long trustAt) {
      this.disk = peer.replica();
      this.addressee = new Message.Addressee(peer.run(), incarnation);
      this.trustAt = trustAt;
    }
  }

  FollowerProgress(Replica replica, NodeId node) {
    this.replica = replica;
    this.host = replica.host;
    this.log = replica.copy.log();
    this.node = node;
    memberSince = replica.record().version();
    retained = replica.copy.retained();
    repairPace = new RepairPace(replica, this::isShardWaiting);
    needsAfter = retained.retainAfter();
    ask();
  }

  long run() {
    return contact == null ? 0 : contact.addressee.run();
  }

  long acknowledged() {
    return contact == null ? 0 : contact.acknowledged;
  }

  long echoedRound() {
    return contact == null ? 0 : contact.echoedRound;
  }

  /** The newest version of the record that the member is known to have on its disk (R1). */
  long savedVersion() {
    return contact == null ? 0 : contact.savedVersion;
  }

  /** R2. A fence carries the record, and its answer follows a sync. The stream goes on. */
  void askToSaveRecord() {
    recordSentAt = host.now();
    host.send(node, new Message.Fence(replica.record()));
  }

  @Nullable ReplicaId trustedDisk() {
    return contact != null && contact.trusted ? contact.disk : null;
  }

  /** Whether the member holds all that was written before this run of it was first heard from. */
  boolean hasCaughtUp() {
    return contact != null && contact.acknowledged >= contact.trustAt;
  }

  /** The member can do without a snapshot as long as the entries after this are kept. */
  long needsAfter() {
    return snapshot == null ? needsAfter : snapshot.position();
  }

  /** Whether the entries that the member needs must stay, even beyond the node's bound. */
  boolean pinsEntries() {
    // A member that is behind only because nobody hurried it must not need a snapshot for that.
    return seeding != null || host.now() < excusedUntil;
  }

  /** How much more the shard may write for now. */
  long writableBytes() {
    return seeding == null ? ReplicaLog.NO_LIMIT : seeding.writableBytes();
  }

  /** What may be on its way to a member that is catching up. */
  static long catchUpWindowBytes(Settings settings) {
    return settings.windowBytes() + (long) CATCH_UP_BATCHES * settings.batchBytes();
  }

  boolean isCloseBehind() {
    return streaming
        && host.liveness.isUp(node)
        && retained.weight(acknowledged(), durable()) <= host.settings.windowBytes();
  }

  /** The member has restarted, and may have come back with less than it acknowledged. */
  void forget() {
    contact = null;
    seeding = null;
    ask();
  }

  void onMessage(Peer from, Message.AboutShard message) {
    switch (message) {
      case Message.Ack ack -> onAck(ack);
      case Message.Promise promise -> onPromise(from, promise);
      case Message.SnapshotReceipt receipt -> onReceipt(receipt);
      case Message.AppendRejected _ when streaming -> ask();
      default -> {}
    }
  }

  void tick() {
    if (seeding != null) {
      review(seeding);
    }
    if (snapshot != null) {
      snapshot.repeatOverdue();
      return;
    }
    if (!host.liveness.isUp(node)) {
      closeArchive();
      return;
    }

    boolean overdue = host.hasPassed(host.settings.retryNanos(), activeAt);
    if (!streaming) {
      if (overdue) {
        ask();
      }
      return;
    }
    if (awaitsSavedRecord() && host.hasPassed(host.settings.retryNanos(), recordSentAt)) {
      askToSaveRecord();
    }
    // An owner that falls idle still says how far the log is durable, so that followers can fold.
    // Not at once, or a shard with a write every few ticks would send twice as much as it need.
    boolean idle = sent == log.end() && host.hasPassed(host.settings.heartbeatNanos(), activeAt);
    ackWanted |= (overdue && awaitsAck()) || (idle && sentDurable < durable());
    if (ackWanted || hasUnsent()) {
      replica.flushSoon();
    }
  }

  /** Whether the member is well and streaming, and is owed nothing but new entries and rounds. */
  boolean isSteady() {
    return !ackWanted && seeding == null && !isNewcomer() && isCloseBehind();
  }

  /** Runs {@code ship} once something else is sent to the member, or soon. */
  void linger(Consumer<FollowerProgress> ship) {
    if (!isLingering) {
      isLingering = true;
      excusedUntil = host.now() + EXCUSED_NANOS;
      retained.keepAlsoAfter(needsAfter);
      host.piggyback.add(
          node,
          () -> {
            isLingering = false;
            ship.accept(this);
          });
    }
  }

  /** Sends the durable entries that the member lacks. Nobody waits for their acknowledgment. */
  void shipUnawaited() {
    if (streaming && contact != null && sent >= log.evicted() && sent < durable() && hasWindow()) {
      send(contact, log.slice(sent, durable(), host.settings.batchBytes()), sentRound, false);
    }
  }

  void ship(long round) {
    if (snapshot != null) {
      snapshot.advance();
    }
    if (!streaming || contact == null) {
      return;
    }
    if (sent < log.base().position()) {
      ask();
      return;
    }
    ackWanted |= isUnhurried && acknowledged() < sent && sent == log.end();
    while (sent < log.end() && hasWindow()) {
      List<Entry> batch = nextBatch();
      if (batch.isEmpty()) {
        break;
      }
      send(contact, batch, round, true);
    }
    if (ackWanted || sentRound < round) {
      send(contact, List.of(), round, true);
    }
  }

  /** Returns no entries while they are being read from the archive, or wait for their turn. */
  private List<Entry> nextBatch() {
    if (sent >= log.evicted()) {
      return log.slice(sent, log.end(), host.settings.batchBytes());
    }
    if (archive == null && host.liveness.isUp(node)) {
      archive = new ArchiveReader(replica, node, repairPace);
    }
    return archive == null ? List.of() : archive.poll(sent);
  }

  private void onPromise(Peer from, Message.Promise promise) {
    if (promise.version() < memberSince) {
      return; // It may speak for a copy that was removed and deleted before the node joined again.
    }
    if (contact == null || promise.incarnation() > contact.addressee.incarnation()) {
      contact = new Contact(from, promise.incarnation(), log.end());
      seeding = null;
      streaming = false;
      stopRepair();
    } else if (promise.incarnation() < contact.addressee.incarnation()) {
      return;
    }
    contact.savedVersion = Math.max(contact.savedVersion, promise.version());
    if (streaming || snapshot != null) {
      return;
    }
    contact.trusted |= promise.trust() == Trust.TRUSTED;
    long agreed = Math.max(log.agreesThrough(promise.history()), contact.acknowledged);
    streaming = agreed >= log.base().position();
    if (streaming) {
      contact.acknowledged = agreed;
      needsAfter = agreed;
      sent = agreed;
      ackWanted = true;
      replica.flushSoon();
    } else {
      beginSnapshot(contact);
    }
  }

  private void beginSnapshot(Contact to) {
    seeding = new Seeding(replica, node);
    snapshot = new SnapshotSender(replica, node, to.addressee, repairPace, this::onInstalled);
    retained.keepAlsoAfter(snapshot.position());
    snapshot.start();
  }

  private void onInstalled() {
    if (seeding != null) {
      seeding.onInstalled();
    }
    ask();
  }

  private void onReceipt(Message.SnapshotReceipt receipt) {
    int rowBytes = snapshot == null ? 0 : snapshot.onReceipt(receipt);
    if (rowBytes > 0 && seeding != null) {
      seeding.onProgress(rowBytes);
    }
  }

  /** Ends the seeding once it has succeeded or is hopeless. */
  private void review(Seeding underWay) {
    long backlog = retained.weight(needsAfter(), log.end());
    underWay.tick(seedingPhase(), backlog, isNewcomer() && !isCloseBehind());

    boolean hasSucceeded = streaming && needsAfter >= replica.copy.folded();
    boolean isHopeless =
        underWay.isStuck()
            || needsAfter() < log.base().position()
            || (snapshot == null && !isNewcomer() && underWay.isLeftBehind());
    if (hasSucceeded || isHopeless) {
      seeding = null;
      if (snapshot != null) {
        ask();
      }
    }
  }

  private Seeding.Phase seedingPhase() {
    if (snapshot != null && snapshot.isFullySent()) {
      return Seeding.Phase.INSTALLING;
    }
    return snapshot == null || snapshot.awaitsReceipt()
        ? Seeding.Phase.TAKING
        : Seeding.Phase.WAITING;
  }

  /** Whether the member is a learner, or a copy that is not trusted yet. */
  private boolean isNewcomer() {
    ReplicaId disk = trustedDisk();
    return disk == null || !replica.record().voters().contains(disk);
  }

  /** Whether the shard's writes wait for this member, for a majority or for its pace. */
  private boolean isShardWaiting() {
    return (seeding != null && seeding.isUrgent())
        || replica.status().inSync().size() <= replica.record().voters().size() / 2;
  }

  private void onAck(Message.Ack ack) {
    if (contact == null || ack.incarnation() != contact.addressee.incarnation()) {
      return;
    }
    Invariant.check(ack.position() <= log.end(), "acknowledgment of an entry never sent");
    contact.trusted |= ack.trust() == Trust.TRUSTED;
    contact.echoedRound = Math.max(contact.echoedRound, ack.round());
    contact.echoedMark = Math.max(contact.echoedMark, ack.mark());
    if (ack.position() > contact.acknowledged) {
      contact.acknowledged = ack.position();
      needsAfter = ack.position();
      activeAt = host.now();
      if (seeding != null) {
        seeding.onProgress(0);
      }
      if (hasUnsent()) {
        replica.flushSoon();
      }
    }
  }

  /** Stops whatever is under way, and asks the member where its log stands. */
  private void ask() {
    if (snapshot != null) {
      needsAfter = snapshot.position();
    }
    stopRepair();
    streaming = false;
    activeAt = host.now();
    host.send(node, new Message.Fence(replica.record()));
  }

  /** Ends the snapshot, or the reading of the archive, and frees what that holds. */
  void stopRepair() {
    closeArchive();
    if (snapshot != null) {
      snapshot.stop();
      snapshot = null;
    }
  }

  private void closeArchive() {
    if (archive != null) {
      archive.close();
      archive = null;
    }
  }

  private boolean hasUnsent() {
    return !isLingering && sent < replica.copy.written();
  }

  private boolean awaitsSavedRecord() {
    return !replica.record().next().isEmpty() && savedVersion() < replica.record().version();
  }

  private boolean awaitsAck() {
    // A follower that missed the last durable mark would keep its tail unfolded for ever, and that
    // can leave its node no room for the shards that it owns.
    boolean markMissing = contact != null && contact.echoedMark < sentMark;
    return acknowledged() < sent
        || echoedRound() < sentRound
        || markMissing
        || trustedDisk() == null;
  }

  /** A member that is catching up yields to whatever else fills the link; a live one does not. */
  private boolean hasWindow() {
    long inFlight = retained.weight(acknowledged(), sent);
    Settings settings = host.settings;
    return inFlight < (sent < durable() ? catchUpWindowBytes(settings) : settings.windowBytes())
        && (inFlight < settings.batchBytes() || host.ports.network().hasRoom(node));
  }

  private long durable() {
    return replica.copy.durable();
  }

  private void send(Contact to, List<Entry> entries, long round, boolean isAwaited) {
    if (ackWanted || !awaitsAck()) {
      activeAt = host.now();
    }
    host.send(
        node,
        new Message.Append(
            replica.shard(),
            replica.epoch(),
            to.addressee,
            log.pointAt(sent),
            entries,
            durable(),
            retained.retainAfter(),
            round,
            to.trustAt,
            isAwaited));
    isUnhurried = !isAwaited;
    sent += entries.size();
    sentRound = round;
    sentDurable = durable();
    sentMark = entries.isEmpty() ? sentDurable : sentMark;
    ackWanted &= !isAwaited;
  }
}
