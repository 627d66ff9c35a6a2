package dev.holdfast.replication.shard;

import dev.holdfast.replication.ReplicaEvent;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.recovery.Trust;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A follower's eye on the owner, which decides when to claim the shard (T1). It only saves time and
 * epochs: a claim at the wrong moment, or by the wrong follower, is still safe.
 *
 * <p>A follower that has lost the owner keeps saying so to the other voters. It claims once those
 * that say the same are enough for a takeover, so that one bad link starts no tug of war.
 */
final class FailureDetector {
  private static final long NEVER = Long.MAX_VALUE;

  /** Nodes start seconds apart, so a new shard waits this many deferences for its first voter. */
  private static final int FIRST_CLAIM_TIMEOUT = 10;

  /** And this many, if that voter is heard from: then it is the coordinator that is slow. */
  private static final int QUEUED_CLAIM_TIMEOUT = 150;

  /**
   * A voter that would have to fetch waits this many more. By then the one with the best log may
   * well be out of the coordinator's reach.
   */
  private static final int BEHIND_TIMEOUT = 10;

  /** An owner may go unheard for this many silences while a frame from it is still arriving. */
  private static final int FRAME_TIMEOUT = 10;

  /** An owner that keeps stalling may go unheard for this many silences, by a node no better. */
  private static final int STALL_TIMEOUT = 5;

  /** A far better host takes a busy shard even if it must first fetch so many entries. */
  private static final int FETCHED_ENTRIES_MAX = 256;

  private final Replica replica;
  private final Host host;
  private final SortedMap<NodeId, HeardDoubt> doubts = new TreeMap<>();

  /** Each belongs to the doubt that follows it on its link. */
  private final Map<NodeId, Integer> newOffers = new HashMap<>();

  private final long beganAt;

  /** The last heartbeat that named the shard. */
  private Hearings.@Nullable Hearing hearing;

  private long appendAt = Long.MIN_VALUE / 2;
  private long laggingUntil = Long.MIN_VALUE;
  private boolean doubting;
  private long doubtSentAt = Long.MIN_VALUE / 2;
  private long eligibleSince = NEVER;
  private boolean claiming;

  /** What went with this node's last doubt, so that all voters rank by the same numbers. */
  private int ownOffer;

  /** The offer is 0 if there was none. */
  private record HeardDoubt(Report report, int offer, long at) {}

  FailureDetector(Replica replica) {
    this.replica = replica;
    this.host = replica.host;
    beganAt = host.now();
  }

  boolean hearsOwner() {
    return hearing != null && !doubting;
  }

  void onOwnerHeard(Hearings.Hearing latest) {
    if (host.now() < laggingUntil) {
      host.hearings.listenAfresh();
      return;
    }
    hearing = latest;
    stopDoubting();
  }

  void onAppend() {
    appendAt = host.now();
  }

  void stopDoubting() {
    if (doubting) {
      doubting = false;
      eligibleSince = NEVER;
      host.campaigns.leave(this);
    }
  }

  /** Its turn among the node's {@link Campaigns} has come. */
  void campaign() {
    replica.stir();
    eligibleSince = NEVER;
    sendDoubt();
    considerClaiming();
  }

  /**
   * A node that was lately too slow itself takes no part in replacing a slow owner. So it takes a
   * majority of sound voters, and a shard does not go round and round when all are slow.
   */
  void onOwnerLagging() {
    if (!host.hasLagged()) {
      laggingUntil = host.now() + host.settings.silenceNanos();
      beginDoubting();
    }
  }

  void onLinkClosed(NodeId node) {
    doubts.remove(node);
    Peer owner = replica.record().owner();
    if (owner != null && owner.node().equals(node)) {
      beginDoubting();
    }
  }

  void onOffer(NodeId from, int percent) {
    newOffers.put(from, percent);
  }

  void onDoubt(Peer from, Message.PreVote doubt) {
    var report = new Report(from.replica(), doubt.end(), doubt.trust());
    int offer = Objects.requireNonNullElse(newOffers.remove(from.node()), 0);
    doubts.put(from.node(), new HeardDoubt(report, offer, host.now()));
    if (doubting) {
      if (!host.campaigns.isActive(this) && isDueToRepeat()) {
        sendDoubt();
      }
      considerClaiming();
    }
  }

  void tick() {
    if (!doubting) {
      if (ownerIsGone() || ownerIsSilent()) {
        beginDoubting();
      }
      return;
    }
    if (isDueToRepeat() && eligibleSince == NEVER && host.campaigns.isActive(this)) {
      host.campaigns.giveWay(this);
    }
    if (host.campaigns.isActive(this)) {
      if (isDueToRepeat()) {
        sendDoubt();
      }
      considerClaiming();
    }
  }

  boolean isAtRest() {
    return doubting
        ? !host.campaigns.isActive(this)
        : hearing != null && hearing.keepsWatch() && !ownerIsGone();
  }

  /** T1. The replica becomes the candidate when, and if, it sees itself in the record. */
  void claim() {
    if (!claiming && replica.record().electors().contains(host.self.node())) {
      claiming = true;
      ShardMetadata claim = replica.record().claimedBy(host.self);
      replica.rewindCheck.onClaiming(claim.epoch());
      replica.propose(claim, () -> claiming = false);
    }
  }

  /**
   * A node whose disk has stalled leaves a takeover to others. But slow disks under load are never
   * without a stall, so it takes part once they have left a dead owner's shard shut for seconds.
   */
  private boolean standsBack() {
    Peer owner = replica.record().owner();
    long timeoutNanos = STALL_TIMEOUT * host.settings.silenceNanos();
    boolean isDead =
        owner == null
            || ownerIsGone()
            || !(host.isSelf(owner.node())
                || host.liveness.hasShownLife(owner.node(), timeoutNanos));
    return host.isStalled() && !(isDead && host.hasPassed(timeoutNanos, heardAt()));
  }

  private long heardAt() {
    return hearing == null ? beganAt : hearing.heardAt();
  }

  private boolean ownerIsGone() {
    Peer owner = replica.record().owner();
    return owner == null
        || host.liveness.isSuperseded(owner)
        || (host.isSelf(owner.node()) && !owner.equals(host.self));
  }

  /** An owner that is well stops announcing its shard while this node's stall keeps it unheard. */
  private boolean mayHaveSilencedOwner() {
    Peer owner = replica.record().owner();
    return host.hasJustStalled()
        && owner != null
        && !ownerIsGone()
        && !host.isSelf(owner.node())
        && host.liveness.isUp(owner.node());
  }

  /** Heartbeats wait behind a long frame, and would on the next owner's link too. */
  private boolean ownerIsSilent() {
    long silenceNanos = host.settings.silenceNanos();
    if (!host.hasPassed(allowedSilenceNanos(), heardAt())) {
      return false;
    }
    Peer owner = replica.record().owner();
    if (owner != null
        && isNobodyBetterThan(owner)
        && !host.hasPassed(STALL_TIMEOUT * silenceNanos, heardAt())) {
      return false;
    }
    boolean patient = host.hasLagged() || !host.hasPassed(FRAME_TIMEOUT * silenceNanos, heardAt());
    return !(patient && owner != null && host.isReceiving(owner.node()));
  }

  /**
   * A full silence allows for the heartbeats that a resting node leaves out. An owner that has just
   * shipped entries leaves out none, so it is forgiven the same stall and doubted sooner.
   */
  private long allowedSilenceNanos() {
    Settings settings = host.settings;
    return heardAt() - appendAt <= settings.heartbeatNanos()
        ? Math.min(settings.silenceNanos(), settings.stallNanos() + settings.heartbeatNanos())
        : settings.silenceNanos();
  }

  /**
   * Whether the owner and this node have both lately stalled, and no steadier voter doubts it. A
   * flood stalls whoever owns its shard, so passing that round would only add takeovers to the
   * load.
   */
  private boolean isNobodyBetterThan(Peer owner) {
    return host.probation.includes(owner.node())
        && host.probation.hasLapsedLately()
        && doubts.values().stream().noneMatch(this::isRecent);
  }

  private boolean isRecent(HeardDoubt doubt) {
    return !host.hasPassed(2 * host.settings.retryNanos(), doubt.at());
  }

  private void beginDoubting() {
    if (!doubting) {
      doubting = true;
      host.hearings.listenAfresh();
      replica.report(ReplicaEvent.Kind.OWNER_DOUBTED);
      host.campaigns.join(this);
    }
  }

  private boolean isDueToRepeat() {
    return host.hasPassed(host.settings.retryNanos(), doubtSentAt);
  }

  private void sendDoubt() {
    doubtSentAt = host.now();
    if (!standsBack()) {
      Report own = ownReport();
      ShardMetadata record = replica.record();
      Optional<Message.Offer> offer = replica.ranking.ownOffer();
      ownOffer = offer.map(Message.Offer::percent).orElse(0);
      offer.ifPresent(it -> record.electors().forEach(to -> replica.ranking.send(to, it)));
      host.sendToOthers(record.electors(), new Message.PreVote(record, own.end(), own.trust()));
    }
  }

  private void considerClaiming() {
    ShardMetadata record = replica.record();
    Report own = ownReport();
    var reports = new ArrayList<>(List.of(own));
    for (NodeId elector : record.electors()) {
      HeardDoubt doubt = doubts.get(elector);
      if (doubt != null && isRecent(doubt)) {
        reports.add(doubt.report());
      }
    }
    boolean behind = !Takeover.allows(own.end(), record, reports, host.roster());
    LogPoint best = Takeover.best(record, reports).end();
    if (standsBack()
        || mayHaveSilencedOwner()
        || (behind && !Takeover.allows(best, record, reports, host.roster()))) {
      eligibleSince = NEVER;
      return;
    }
    eligibleSince = Math.min(eligibleSince, host.now());
    boolean isFavourite = favourite(record, reports).equals(own);
    long extraNanos = behind && !isFavourite ? BEHIND_TIMEOUT * host.settings.deferenceNanos() : 0;
    if (host.hasPassed(deferenceNanos(record, isFavourite) + extraNanos, eligibleSince)) {
      claim();
    }
  }

  private long deferenceNanos(ShardMetadata record, boolean isFavourite) {
    long deference = host.settings.deferenceNanos();
    if (record.epoch() == 0) {
      NodeId first = record.voters().getFirst().node();
      int timeout = host.liveness.isUp(first) ? QUEUED_CLAIM_TIMEOUT : FIRST_CLAIM_TIMEOUT;
      return host.isSelf(first) ? 0 : timeout * deference;
    }
    if (host.isLeaving()) {
      return 2 * deference;
    }
    return isFavourite ? 0 : deference;
  }

  /**
   * The best host, if all have made offers. Otherwise the voter with the best log, but not one on
   * probation if another's is as good. Only those that doubt count, so no dead host is waited for.
   */
  private Report favourite(ShardMetadata record, List<Report> reports) {
    Report best = Takeover.best(record, reports);
    if (reports.stream().allMatch(it -> offerOf(it) > 0)) {
      double most = reports.stream().mapToDouble(it -> meritOf(it, best.end())).max().orElseThrow();
      return Takeover.best(
          record, reports.stream().filter(it -> meritOf(it, best.end()) >= most).toList());
    }
    List<Report> steady =
        reports.stream()
            .filter(it -> it.end().equals(best.end()) && !host.probation.includes(it.from().node()))
            .toList();
    return steady.isEmpty() ? best : Takeover.best(record, steady);
  }

  /** A log that ends in the same epoch as the best is a prefix of it, and can be made the same. */
  private double meritOf(Report report, LogPoint best) {
    long strength = replica.ranking.strength(report.from().node(), offerOf(report));
    if (report.end().equals(best)) {
      return strength;
    }
    boolean canFetch =
        report.trust() == Trust.TRUSTED
            && report.end().epoch() == best.epoch()
            && best.position() - report.end().position() <= FETCHED_ENTRIES_MAX;
    return canFetch ? strength / Ranking.GAIN_MIN : -1;
  }

  private int offerOf(Report report) {
    NodeId node = report.from().node();
    return host.isSelf(node) ? ownOffer : Objects.requireNonNull(doubts.get(node)).offer();
  }

  private Report ownReport() {
    return new Report(host.self.replica(), replica.copy.log().endPoint(), replica.copy.trust());
  }
}
