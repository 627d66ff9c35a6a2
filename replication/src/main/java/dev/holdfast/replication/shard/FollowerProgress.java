package dev.holdfast.replication.shard;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.copy.ReplicaLog;
import dev.holdfast.replication.copy.RetainedLog;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.recovery.Trust;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What an owner knows of one other member, and how it brings that member up to date.
 *
 * <pre>
 * Probe ──► Replicate    the member's log reaches the entries that the owner has kept
 * Probe ──► Delegated    it does not, and may get a snapshot from another follower
 * Probe ──► Snapshot     it does not, and that has come to nothing
 * Probe ──► Queued       it does not, and many other snapshots are on their way to its node
 * Probe ──► Spared       its disk lacks room, and the shard can do without it
 * any   ──► Probe        an append was rejected, the entries are gone, the snapshot has ended or
 *                        has its turn, or the member has restarted, or is to be spared or called back
 * </pre>
 */
final class FollowerProgress {
  /** Several times what a lingering append, its sync and its acknowledgment may take. */
  private static final long EXCUSED_NANOS = 10 * Piggyback.WAIT_NANOS_MAX;

  /** A member that lacks an entry for so many silences after its commit is not close behind. */
  private static final int LATE_SILENCES = 5;

  /** A snapshot waits for the owner's backlog for at most so many silences. */
  private static final int YIELDING_SILENCES = 8;

  private final Replica replica;
  private final Host host;
  private final ShardLog log;
  private final RetainedLog retained;
  private final NodeId node;
  private final Supplier<Optional<NodeId>> donors;
  private final Sparing sparing;

  /** The version of the record from which on the node has been a member without a break. */
  private final long memberSince;

  private State state;
  private @Nullable Contact contact;

  /** Lasts from the start of a snapshot until the member has caught up with the log after it. */
  private @Nullable Seeding seeding;

  private long needsAfter;

  /** Whether it is waiting for other traffic to the member (see {@link Piggyback}). */
  private boolean isLingering;

  private long excusedUntil;
  private long recordSentAt;

  /** When the member was first found to need a snapshot. */
  private long snapshotWantedAt = Long.MAX_VALUE;

  /** When it last had a turn in the {@link SnapshotQueue}, or was being seeded. */
  private long seededAt;

  private sealed interface State {}

  /** The owner has asked where the member's log stands, and sends nothing else until it knows. */
  private record Probe(long askedAt) implements State {}

  private record Queued() implements State {}

  private record Spared() implements State {}

  private record Replicate(AppendStream stream) implements State {}

  private record Snapshot(SnapshotSender sender) implements State {}

  private record Delegated(DelegatedSnapshot snapshot) implements State {}

  FollowerProgress(Replica replica, NodeId node, Supplier<Optional<NodeId>> donors) {
    this.donors = donors;
    this.replica = replica;
    this.host = replica.host;
    this.log = replica.copy.log();
    this.node = node;
    sparing = new Sparing(host, node);
    memberSince = replica.record().version();
    retained = replica.copy.retained();
    needsAfter = retained.retainAfter();
    state = new Probe(host.now());
    probe();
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
    return switch (state) {
      // It may refuse, and then needs the entries that it had been spared.
      case Snapshot _ when sparing.isOffering() && needsAfter >= log.base().position() ->
          needsAfter;
      case Snapshot(var sender) -> sender.position();
      case Delegated(var snapshot) -> snapshot.position();
      default -> needsAfter;
    };
  }

  /** Whether the entries that the member needs must stay, even beyond the node's bound. */
  boolean pinsEntries() {
    // A member that is behind only because nobody hurried it, or by one burst of writes that it is
    // busy taking, must not need a snapshot for that.
    return seeding != null || host.now() < excusedUntil;
  }

  /** How much more the shard may write for now. */
  long writableBytes() {
    return seeding == null ? ReplicaLog.NO_LIMIT : seeding.writableBytes();
  }

  boolean isLeftBehind() {
    return sparing.isSpared() || (contact != null && contact.isLeftBehind);
  }

  boolean isStreaming() {
    return state instanceof Replicate;
  }

  void onMisfit() {
    host.misfits.add(replica.shard(), node, seeding == null ? 0 : seeding.takenBytes());
  }

  boolean isSpared() {
    return sparing.isSpared();
  }

  /**
   * A member that lacks nothing is left in step. So is a snapshot that is under way, since the disk
   * may be out of room only until that has replaced the old copy.
   */
  void setSparable(boolean sparable) {
    boolean spared = sparable && acknowledged() < log.end();
    if (spared != sparing.isSpared()) {
      sparing.setSpared(spared);
      if (!isCopying()) {
        sparing.endOffer();
        seeding = null;
        probe();
      }
    }
  }

  /** Whether the member lacks little, and nothing old or from before it was first heard from. */
  boolean isCloseBehind() {
    return host.liveness.isUp(node) && lacksLittle();
  }

  /** The same, whether or not its heartbeats come. */
  boolean lacksLittle() {
    long lateNanos = LATE_SILENCES * host.settings.silenceNanos();
    return state instanceof Replicate
        && contact != null
        && (holdsAll() || contact.recency.holdsAllFromBefore(host.now() - lateNanos))
        && retained.weight(acknowledged(), replica.copy.committed()) <= host.settings.windowBytes();
  }

  /** The member has restarted, and may have come back with less than it acknowledged. */
  void forget() {
    contact = null;
    seeding = null;
    probe();
  }

  void onMessage(Peer from, Message.AboutShard message) {
    switch (message) {
      case Message.Ack ack -> onAck(ack);
      case Message.Promise promise -> onPromise(from, promise);
      case Message.SnapshotReceipt receipt -> onReceipt(receipt);
      case Message.CopyStatus status -> onCopyStatus(status);
      case Message.AppendRejected _ when state instanceof Replicate -> probe();
      default -> {}
    }
  }

  void tick() {
    observeRecency();
    if (seeding != null) {
      seededAt = host.now();
      review(seeding);
    }
    if (contact != null && (contact.isLeftBehind || contact.setbacks > 0) && isCloseBehind()) {
      contact.isLeftBehind = false;
      contact.setbacks = 0;
    }
    switch (state) {
      case Probe(long askedAt) -> {
        if (host.liveness.isUp(node) && host.hasPassed(host.settings.retryNanos(), askedAt)) {
          probe();
        }
      }
      case Queued _ -> {}
      case Spared _ -> {
        if (sparing.tryToOffer()) {
          probe();
        }
      }
      case Replicate(var stream) -> tick(stream);
      case Snapshot(var sender) -> sender.repeatOverdue();
      case Delegated(var snapshot) -> {
        if (snapshot.isDueToAsk()) {
          snapshot.ask(isShardWaiting());
        }
      }
    }
  }

  boolean isQueued() {
    return state instanceof Queued;
  }

  /** Somebody is waiting for the shard. */
  void hurry() {
    if (isQueued()) {
      host.snapshotQueue.hurry(node, this);
    }
  }

  /** The member may have changed while it was queued, so it is asked again. */
  void onTurn() {
    seededAt = host.now();
    if (host.liveness.isUp(node)) {
      replica.stir();
    }
    probe();
  }

  /** A turn lasts until a new disk has its seat, so that the coordinator sets the pace too. */
  boolean hasUsedItsTurn() {
    return (seeding == null && state instanceof Replicate && !isNewcomer())
        || host.hasPassed(LATE_SILENCES * host.settings.silenceNanos(), seededAt);
  }

  /** Whether the member is owed nothing, or can be given nothing until some event. */
  boolean isAtRest() {
    if (isQueued() || state instanceof Spared) {
      return true;
    }
    if (seeding != null || (contact != null && (contact.isLeftBehind || contact.setbacks > 0))) {
      return false;
    }
    return (state instanceof Replicate(var stream) && stream.isAtRest())
        || (!host.liveness.isUp(node) && !pinsEntries());
  }

  /** Whether the member is well and streaming, and is owed nothing but new entries and rounds. */
  boolean isSteady() {
    return state instanceof Replicate(var stream)
        && !stream.wantsAck()
        && stream.isInMemory()
        && seeding == null
        && !isNewcomer()
        && isCloseBehind();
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

  /** Sends the committed entries that the member lacks. Nobody waits for their acknowledgment. */
  void shipUnawaited() {
    if (state instanceof Replicate(var stream)) {
      stream.shipUnawaited();
    }
  }

  void ship(long round) {
    switch (state) {
      case Probe _, Queued _, Spared _, Delegated _ -> {}
      case Replicate(var stream) when stream.hasLostItsPlace() -> probe();
      case Replicate(var stream) -> stream.ship(round);
      case Snapshot(var sender) -> sender.advance();
    }
  }

  /** The owner has no more to do with the member. */
  void end() {
    sparing.endOffer();
    stop();
  }

  void checkInvariants() {
    Invariant.check(acknowledged() <= log.end(), "a follower has more than its owner");
    Invariant.check(contact != null || state instanceof Probe, "shipping to an unknown copy");
    Invariant.check(seeding != null || !isCopying(), "a snapshot pins no entries");
    Invariant.check(!isSpared() || !isStreaming(), "entries go to a disk that is spared");
    if (state instanceof Replicate(var stream)) {
      stream.checkInvariants();
    }
  }

  private void become(State next) {
    Invariant.check(state instanceof Probe || next instanceof Probe, "shipping without a probe");
    needsAfter = needsAfter();
    State previous = state;
    state = next;
    switch (previous) {
      case Probe _, Spared _, Delegated _ -> {}
      case Queued _ -> host.snapshotQueue.leave(node, this);
      case Replicate(var stream) -> stream.closeArchive();
      case Snapshot(var sender) -> sender.stop();
    }
  }

  /** Ends whatever is under way, and frees what that holds. */
  private void stop() {
    become(new Probe(host.now()));
  }

  /** Stops whatever is under way, and asks the member where its log stands. */
  private void probe() {
    stop();
    host.send(node, new Message.Fence(replica.record()));
  }

  private void tick(AppendStream stream) {
    if (!host.liveness.isUp(node)) {
      stream.closeArchive();
      return;
    }
    if (awaitsSavedRecord() && host.hasPassed(host.settings.retryNanos(), recordSentAt)) {
      askToSaveRecord();
    }
    stream.tick();
    if (stream.wantsAck() || hasUnsent()) {
      replica.flushSoon();
    }
  }

  private void onPromise(Peer from, Message.Promise promise) {
    if (promise.version() < memberSince) {
      return; // It may speak for a copy that was removed and deleted before the node joined again.
    }
    if (contact == null || promise.incarnation() > contact.addressee.incarnation()) {
      contact = new Contact(from, promise.incarnation(), log.end(), host.now());
      seeding = null;
      stop();
    } else if (promise.incarnation() < contact.addressee.incarnation()) {
      return;
    }
    contact.savedVersion = Math.max(contact.savedVersion, promise.version());
    if (!(state instanceof Probe)) {
      return;
    }
    contact.trusted |= promise.trust() == Trust.TRUSTED;
    long agreed = Math.max(log.agreesThrough(promise.history()), contact.acknowledged);
    if (agreed >= log.base().position()) {
      contact.acknowledged = agreed;
      needsAfter = agreed;
      observeRecency();
    }
    if (sparing.isSpared()) {
      spare(contact, promise.history().getFirst().position() > 0);
    } else if (agreed >= log.base().position()) {
      become(new Replicate(new AppendStream(replica, node, contact, this::isShardWaiting)));
      replica.flushSoon();
    } else if (yieldsToBacklog()) {
      return; // The next probe will ask again.
    } else if (!mayBeginSnapshot()) {
      become(new Queued());
    } else if (!contact.hasTriedDonor) {
      delegate(contact);
    } else {
      beginSnapshot(contact);
    }
  }

  private void spare(Contact to, boolean hasCopy) {
    seeding = null;
    if (sparing.isOffering() && hasCopy) {
      beginSnapshot(to);
    } else {
      sparing.endOffer();
      become(new Spared());
      replica.stir(); // It may turn out to lack nothing.
    }
  }

  /**
   * A snapshot takes the strength that an owner needs to catch up. But it does not wait if the
   * shard is short of a majority, or if the member is the way out to a larger node.
   */
  private boolean yieldsToBacklog() {
    snapshotWantedAt = Math.min(snapshotWantedAt, host.now());
    return replica.isBehind()
        && !host.hasPassed(YIELDING_SILENCES * host.settings.silenceNanos(), snapshotWantedAt)
        && !isShardWaiting()
        && host.capacityOf(node) <= host.capacityOf(host.self.node());
  }

  /** Moves are few, and a member that has been seeded once keeps its entries pinned. */
  private boolean mayBeginSnapshot() {
    return seeding != null
        || !replica.record().electors().contains(node)
        || host.snapshotQueue.enter(node, this, !replica.isServing());
  }

  private void delegate(Contact to) {
    to.hasTriedDonor = true;
    beginSeeding(to);
    var snapshot = new DelegatedSnapshot(replica, node, to.addressee, donors.get().orElse(null));
    become(new Delegated(snapshot));
    retained.keepAlsoAfter(snapshot.position());
    snapshot.ask(isShardWaiting());
  }

  private void onCopyStatus(Message.CopyStatus status) {
    if (!(state instanceof Delegated(var snapshot))
        || contact == null
        || status.incarnation() != contact.addressee.incarnation()) {
      return;
    }
    if (status.stage() != Message.CopyStatus.Stage.OVER) {
      onRowsTaken(snapshot.onReport(status));
    } else if (snapshot.mayHaveBegun()) {
      onInstalled();
    } else {
      stop();
      beginSnapshot(contact);
    }
  }

  private void beginSnapshot(Contact to) {
    beginSeeding(to);
    var sender =
        new SnapshotSender(replica, node, to.addressee, this::isShardWaiting, this::onInstalled);
    become(new Snapshot(sender));
    retained.keepAlsoAfter(sender.position());
    if (sparing.isOffering()) {
      sender.offer();
    } else {
      sender.start();
    }
  }

  private void beginSeeding(Contact to) {
    endSeeding();
    seededAt = host.now();
    seeding = new Seeding(replica, node, to.setbacks);
  }

  private void endSeeding() {
    if (seeding != null && contact != null && seeding.hasLostEntriesAfter(needsAfter())) {
      contact.wasNewcomer = isNewcomer();
      contact.setbacks++;
      // No write yields to a slow voter, so one that fails even in a hurry is best replaced.
      contact.isLeftBehind |= contact.setbacks > 1 && !isNewcomer() && seeding.wasOutrun();
    }
    seeding = null;
  }

  private void onInstalled() {
    sparing.endOffer();
    if (seeding != null) {
      seeding.onInstalled();
    }
    probe();
  }

  private void onReceipt(Message.SnapshotReceipt receipt) {
    if (!(state instanceof Snapshot(var sender))) {
      return;
    }
    if (sender.isRefusedBy(receipt)) {
      onRefused();
    } else {
      onRowsTaken(sender.onReceipt(receipt));
    }
  }

  private void onRefused() {
    if (!sparing.isOffering()) {
      onMisfit();
    }
    stop(); // The next tick decides whether it is spared, before it is probed.
    seeding = null;
    sparing.endOffer();
  }

  private void onRowsTaken(long rowBytes) {
    if (rowBytes > 0 && seeding != null) {
      seeding.onProgress(rowBytes);
    }
  }

  /** Ends the seeding once it has succeeded or is hopeless. */
  private void review(Seeding underWay) {
    long takenThrough =
        state instanceof Delegated(var snapshot) ? snapshot.expectedPosition() : needsAfter();
    long backlog = retained.weight(takenThrough, log.end());
    boolean areEntriesLost = needsAfter() < log.base().position();
    if (!areEntriesLost) { // Or they would count as taken.
      underWay.tick(seedingPhase(), backlog, mayThrottle());
    }

    boolean hasSucceeded = state instanceof Replicate && needsAfter >= replica.copy.applied();
    boolean isLeftBehind = !isCopying() && !isNewcomer() && underWay.isLeftBehind();
    if (underWay.isLosingGround() && !isNewcomer() && contact != null) {
      contact.isLeftBehind = true;
    }
    boolean isHopeless = underWay.isStuck() || areEntriesLost || isLeftBehind;
    if (hasSucceeded || isHopeless) {
      sparing.endOffer();
      endSeeding();
      if (isCopying()) {
        probe();
      }
    }
  }

  /**
   * A voter that is quicker than its shard needs help only with its snapshot, and only if the
   * entries that are written meanwhile have proved more than can be kept.
   */
  private boolean mayThrottle() {
    if (sparing.isSpared()) {
      return false;
    }
    return isNewcomer()
        ? !isCloseBehind()
        : isCopying() && contact != null && contact.setbacks > 1 && !contact.isLeftBehind;
  }

  private boolean isCopying() {
    return state instanceof Snapshot || state instanceof Delegated;
  }

  private Seeding.Phase seedingPhase() {
    return switch (state) {
      case Snapshot(var sender) when sender.isFullySent() -> Seeding.Phase.INSTALLING;
      case Snapshot(var sender) when !sender.awaitsReceipt() -> Seeding.Phase.WAITING;
      case Delegated(var snapshot) -> snapshot.phase();
      default -> Seeding.Phase.TAKING;
    };
  }

  /** Whether the member is a learner, or a copy that has yet to be trusted and to catch up. */
  private boolean isNewcomer() {
    ReplicaId disk = trustedDisk();
    return disk == null
        || !replica.record().voters().contains(disk)
        || (contact != null && contact.setbacks > 0 && contact.wasNewcomer);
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
      observeRecency();
      if (retained.weight(needsAfter, log.end())
          <= AppendStream.catchUpWindowBytes(host.settings)) {
        excusedUntil = host.now() + EXCUSED_NANOS;
      }
      if (state instanceof Replicate(var stream)) {
        stream.onAcknowledged();
      }
      if (seeding != null) {
        seeding.onProgress(0);
      }
      if (hasUnsent()) {
        replica.flushSoon();
      }
    }
  }

  void observeRecency() {
    if (contact != null) {
      contact.recency.observe(contact.acknowledged, replica.copy.committed(), host.now());
    }
  }

  private boolean holdsAll() {
    return hasCaughtUp() && acknowledged() >= replica.copy.committed();
  }

  private boolean hasUnsent() {
    return !isLingering && state instanceof Replicate(var stream) && stream.hasUnsent();
  }

  private boolean awaitsSavedRecord() {
    return !replica.record().next().isEmpty() && savedVersion() < replica.record().version();
  }
}
