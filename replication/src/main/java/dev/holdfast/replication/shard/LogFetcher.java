package dev.holdfast.replication.shard;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a candidate to get nearer to a better log (T3), from the {@link LogServer} that
 * has it: the entries that follow the candidate's own, or a snapshot if the log's source no longer
 * has those. Neither needs the coordinator, which may have died since the claim.
 */
final class LogFetcher {
  /** Long enough for the sender of a snapshot to repeat a part that was lost. */
  private static final int PART_TIMEOUT = 2 * SnapshotSender.TIMEOUT;

  /** A busy link is taken to be bringing the tail for at most this many retries' time. */
  private static final int TAIL_TIMEOUT = 150;

  private final Replica replica;
  private final Host host;
  private final Candidate candidate;
  private final NodeId logSource;

  private @Nullable SnapshotReceiver snapshot;
  private long heardAt;
  private long askedAt;

  /** When there was last neither the log's source nor anybody else to copy from. */
  private long strandedAt;

  /** When the log's source was last up, or else the only one to copy from. */
  private long wantedAt;

  /** How much longer than usual a gap may be while the log's source is up. */
  private long extraTimeoutNanos;

  LogFetcher(Replica replica, Candidate candidate, NodeId logSource) {
    this.replica = replica;
    this.host = replica.host;
    this.candidate = candidate;
    this.logSource = logSource;
  }

  NodeId logSource() {
    return logSource;
  }

  void begin() {
    heardAt = host.now();
    askedAt = heardAt;
    host.send(logSource, new Message.Fetch(replica.shard(), replica.epoch(), end()));
  }

  void onMessage(Message.AboutShard message) {
    switch (message) {
      case Message.Tail tail when snapshot == null && tail.previous().equals(end()) -> onTail(tail);
      case Message.SnapshotPart part when snapshot != null -> onPart(snapshot, part);
      default -> {}
    }
  }

  /** Whether a snapshot is on its way, which may rightly take longer than any claim should. */
  boolean isCopying() {
    return snapshot != null && !hasGap(0, heardAt);
  }

  /** Whether the entries that were asked for may be on their way in. They can be megabytes. */
  boolean isReceivingTail() {
    return snapshot == null
        && host.isReceiving(logSource)
        && !host.hasPassed(TAIL_TIMEOUT * host.settings.retryNanos(), askedAt);
  }

  boolean hasBegunToCopy() {
    return snapshot != null;
  }

  void tick() {
    if (isReceivingTail()) {
      heardAt = host.now();
    }
    if (snapshot == null) {
      return;
    }
    if (host.liveness.isUp(logSource)) {
      wantedAt = host.now();
    } else if (!candidate.canDoWithout(logSource)) {
      wantedAt = host.now();
      strandedAt = host.now();
    }
    if (host.hasPassed(host.settings.retryNanos(), askedAt)) {
      askForSnapshot();
    }
  }

  /**
   * Time spent stranded does not count, since throwing the copy away would gain nothing then. A
   * log's source that is down gets longer for each copy given up, or two that fail in turn could
   * keep the shard shut for ever.
   */
  boolean isOverdue() {
    if (snapshot == null) {
      // A log's source that is far away would miss the same short wait every time.
      boolean patient = candidate.hasGivenUpATail() && host.liveness.isUp(logSource);
      Settings settings = host.settings;
      return host.hasPassed(patient ? settings.silenceNanos() : settings.retryNanos(), heardAt);
    }
    return host.liveness.isUp(logSource)
        ? hasGap(extraTimeoutNanos, Math.max(heardAt, strandedAt))
        : hasGap(candidate.copiesGivenUp() * usualTimeoutNanos(), Math.max(heardAt, wantedAt));
  }

  void stop() {
    if (snapshot != null) {
      snapshot.abandon();
    }
  }

  private void onTail(Message.Tail tail) {
    if (!host.diskRoom.take(tail.entries(), true)) {
      candidate.giveWayTo(logSource);
    } else if (!tail.entries().isEmpty()) {
      // The log only grows, into a prefix of another voter's, and no earlier owner is told that.
      tail.entries().forEach(replica.copy::append);
      candidate.onBorrowed();
    } else if (end().position() < tail.base()) {
      heardAt = host.now();
      extraTimeoutNanos = candidate.copyingNanos();
      snapshot = new SnapshotReceiver(replica, candidate::onBorrowed);
      askForSnapshot();
      // If the coordinator is there after all, a second claim is much quicker than a large copy.
      host.send(logSource, new Message.TimeoutNow(replica.record()));
    } else {
      candidate.giveWayTo(logSource);
    }
  }

  private void askForSnapshot() {
    askedAt = host.now();
    host.send(
        logSource,
        new Message.FetchSnapshot(replica.shard(), replica.epoch(), replica.addressee()));
  }

  /**
   * A log's source that is up is given as long again as has gone into copying. So a copy that has
   * cost much resumes, and each one that is given up makes the next more patient, until one gets
   * through.
   */
  private void onPart(SnapshotReceiver receiver, Message.SnapshotPart part) {
    long taken = receiver.partsTaken();
    receiver.onPart(logSource, part);
    if (receiver.partsTaken() != taken) {
      heardAt = host.now();
      extraTimeoutNanos = candidate.copyingNanos();
    }
  }

  private boolean hasGap(long extraNanos, long since) {
    return !replica.copy.isInstalling() && host.hasPassed(usualTimeoutNanos() + extraNanos, since);
  }

  private long usualTimeoutNanos() {
    return PART_TIMEOUT * host.settings.retryNanos();
  }

  private LogPoint end() {
    return replica.copy.log().endPoint();
  }
}
