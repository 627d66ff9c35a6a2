package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Ranks a busy shard's voters by what they can give it. A takeover, a planned stop and an
 * evacuation all go by this, so none undoes another. Each voter judges itself, and makes an
 * <em>offer</em>: a percentage of its cores. No rule of safety looks at it. See
 * journal/the-best-host.md.
 *
 * <p>Quiet shards are not ranked, or they would all gather on the best host.
 */
final class Ranking {
  /** Hosts that differ by less than this factor are as good as each other. */
  static final double GAIN_MIN = 1.2;

  /** A node that is called starved gets at most this share. */
  private static final double STARVED = 0.75;

  // What is left of an offer for each flaw.
  private static final double LAST_RESORT = 0.05;
  private static final double LAPSED = 0.7;
  private static final double FRESH_COPY = 0.8;
  private static final double OTHER_BUSY_SHARD = 0.8;

  /** For so many grace periods after a snapshot or a start, a store is cold or compacting. */
  private static final int FRESH_GRACES = 2;

  /** An offer that is not repeated lapses after so many silences. */
  private static final int OFFER_SILENCES = 5;

  private static final int WHOLE = 100;

  private final Replica replica;
  private final Host host;
  private final Map<NodeId, HeardOffer> offers = new HashMap<>();
  private long freshAt;
  private long offeredAt = Long.MIN_VALUE / 2;

  private record HeardOffer(Message.Offer offer, long at) {}

  Ranking(Replica replica) {
    this.replica = replica;
    this.host = replica.host;
    freshAt = host.now();
  }

  void onInstalled() {
    freshAt = host.now();
  }

  /** Empty if the shard is quiet. */
  Optional<Message.Offer> ownOffer() {
    if (!replica.traffic.wasBusyLately()) {
      return Optional.empty();
    }
    double cpu =
        capped(host.supply.dependable()) * (host.probation.isLastResort() ? LAST_RESORT : 1);
    double share = cpu * (host.probation.hasLapsed() ? LAPSED : 1) * (isFresh() ? FRESH_COPY : 1);
    for (Replica other : host.awakeReplicas()) {
      share *=
          other != replica && other.isServing() && other.traffic.isBusy() ? OTHER_BUSY_SHARD : 1;
    }
    return Optional.of(
        new Message.Offer(replica.shard(), replica.epoch(), percentOf(share), percentOf(cpu)));
  }

  /** Keeps the owner up to date. */
  void offerTo(NodeId owner) {
    if (host.hasPassed(host.settings.retryNanos(), offeredAt)) {
      offeredAt = host.now();
      ownOffer().ifPresent(offer -> send(owner, offer));
    }
  }

  void send(NodeId to, Message.Offer offer) {
    if (!host.isSelf(to) && host.speaks(to, Message.Offer.LINK_VERSION)) {
      host.send(to, offer);
    }
  }

  void onOffer(NodeId from, Message.Offer offer) {
    offers.keySet().retainAll(replica.record().members());
    offers.put(from, new HeardOffer(offer, host.now()));
  }

  boolean hasOffered(NodeId node) {
    return offerOf(node).isPresent();
  }

  /** In hundredths of a core. */
  long strength(NodeId node, int percent) {
    return (long) host.capacityOf(node) * percent;
  }

  Comparator<NodeId> bestFirst() {
    return Comparator.<NodeId>comparingLong(
            node -> strength(node, percentOf(node, Message.Offer::percent)))
        .thenComparingInt(host::capacityOf)
        .reversed();
  }

  /**
   * This node gives the shard away for want of CPU. Probation keeps the balancer from undoing that.
   */
  void onRetreat() {
    host.probation.onRetreat();
    if (replica.traffic.wasBusyLately()) {
      host.supply.onRetreat(presentShare());
    }
  }

  /** The share that this node gets now. */
  double presentShare() {
    return capped(host.supply.present());
  }

  /** The same, but forgiving a bad second. */
  double usualShare() {
    return capped(Math.max(host.supply.present(), host.supply.mean()));
  }

  /**
   * How many times an owner's share of CPU the node would get. Its other flaws pass, and the owner
   * may have them too. More cores add nothing here: moves for size are the balancer's, which knows
   * what else is on its way to the large nodes.
   */
  double gainOf(NodeId node, double ownShare) {
    if (host.sharesMachineWith(node)) {
      return 1; // Each counts the other's work as a loss.
    }
    int cores = Math.max(1, host.capacityOf(host.self.node()));
    double theirs = Math.min(host.capacityOf(node), cores) * cpuShareOf(node);
    return theirs / (cores * Math.max(ownShare, 1.0 / WHOLE));
  }

  /** Whether the node has more cores than this one, and has not said that it gets less even so. */
  boolean isStepUp(NodeId node) {
    int own = host.capacityOf(host.self.node());
    int theirs = host.capacityOf(node);
    return theirs > own && (!hasOffered(node) || theirs * cpuShareOf(node) >= own * presentShare());
  }

  private double cpuShareOf(NodeId node) {
    return (double) percentOf(node, Message.Offer::cpuPercent) / WHOLE;
  }

  /** Of a quiet shard's voter, or one of an earlier release, only the probation is known. */
  private int percentOf(NodeId node, Function<Message.Offer, Integer> which) {
    return offerOf(node).map(which).orElse(host.probation.includes(node) ? 0 : WHOLE);
  }

  private static int percentOf(double share) {
    return Math.clamp(Math.round(WHOLE * share), 1, WHOLE);
  }

  private Optional<Message.Offer> offerOf(NodeId node) {
    return Optional.ofNullable(offers.get(node))
        .filter(heard -> !host.hasPassed(OFFER_SILENCES * host.settings.silenceNanos(), heard.at))
        .map(HeardOffer::offer);
  }

  private boolean isFresh() {
    return !host.hasPassed(FRESH_GRACES * host.settings.repairGraceNanos(), freshAt);
  }

  private double capped(double share) {
    return host.probation.isStarved() ? Math.min(share, STARVED) : share;
  }
}
