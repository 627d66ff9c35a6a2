package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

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

  /** For so many grace periods after a snapshot, a store is still compacting its rows. */
  private static final int FRESH_GRACES = 2;

  /** An offer that is not repeated lapses after so many silences. */
  private static final int OFFER_SILENCES = 5;

  private static final int WHOLE = 100;

  private final Replica replica;
  private final Host host;
  private final Map<NodeId, HeardOffer> offers = new HashMap<>();
  private long installedAt = Long.MIN_VALUE / 2;
  private long offeredAt = Long.MIN_VALUE / 2;

  private record HeardOffer(int percent, long at) {}

  Ranking(Replica replica) {
    this.replica = replica;
    this.host = replica.host;
  }

  void onInstalled() {
    installedAt = host.now();
  }

  /** This node's offer, or 0 if the shard is quiet. */
  int ownOffer() {
    if (!replica.traffic.wasBusyLately()) {
      return 0;
    }
    double share = discounted(host.supply.dependable());
    share *= host.probation.isLastResort() ? LAST_RESORT : 1;
    share *= host.probation.hasLapsed() ? LAPSED : 1;
    for (Replica other : host.awakeReplicas()) {
      share *=
          other != replica && other.isServing() && other.traffic.isBusy() ? OTHER_BUSY_SHARD : 1;
    }
    return Math.clamp(Math.round(WHOLE * share), 1, WHOLE);
  }

  /** Keeps the owner up to date. */
  void offerTo(NodeId owner) {
    if (host.hasPassed(host.settings.retryNanos(), offeredAt)) {
      offeredAt = host.now();
      send(owner, ownOffer());
    }
  }

  void send(NodeId to, int percent) {
    if (percent > 0 && !host.isSelf(to) && host.speaks(to, Message.Offer.LINK_VERSION)) {
      host.send(to, new Message.Offer(replica.shard(), replica.epoch(), percent));
    }
  }

  void onOffer(NodeId from, int percent) {
    offers.keySet().retainAll(replica.record().members());
    offers.put(from, new HeardOffer(percent, host.now()));
  }

  boolean hasOffered(NodeId node) {
    HeardOffer offer = offers.get(node);
    return offer != null
        && !host.hasPassed(OFFER_SILENCES * host.settings.silenceNanos(), offer.at);
  }

  /** In hundredths of a core. */
  long strength(NodeId node, int percent) {
    return (long) host.capacityOf(node) * percent;
  }

  Comparator<NodeId> bestFirst() {
    return Comparator.<NodeId>comparingLong(node -> strength(node, offerOf(node)))
        .thenComparingInt(host::capacityOf)
        .reversed();
  }

  /**
   * This node gives the shard away for want of CPU. Probation keeps the balancer from undoing that.
   */
  void onRetreat() {
    host.supply.onRetreat(capped(host.supply.present()));
    host.probation.onRetreat();
  }

  /** The share that this node gives the shard now. */
  double presentShare() {
    return discounted(host.supply.present());
  }

  /** The same, but forgiving a bad second. */
  double usualShare() {
    return discounted(Math.max(host.supply.present(), host.supply.mean()));
  }

  /**
   * How many times an owner's share the node would give. More cores add nothing here: moves for
   * size are the balancer's, which knows what else is on its way to the large nodes.
   */
  double gainOf(NodeId node, double ownShare) {
    if (host.sharesMachineWith(node)) {
      return 1; // Each counts the other's work as a loss.
    }
    int cores = Math.max(1, host.capacityOf(host.self.node()));
    double theirs = (double) Math.min(host.capacityOf(node), cores) * offerOf(node) / WHOLE;
    return theirs / (cores * Math.max(ownShare, 1.0 / WHOLE));
  }

  /**
   * Whether the node has more cores than this one, and has not said that it gives less for all
   * that.
   */
  boolean isStepUp(NodeId node) {
    int cores = host.capacityOf(host.self.node());
    return host.capacityOf(node) > cores
        && (!hasOffered(node) || strength(node, offerOf(node)) >= cores * WHOLE * presentShare());
  }

  /** Of a quiet shard's voter, or one of an earlier release, only the probation is known. */
  private int offerOf(NodeId node) {
    HeardOffer offer = offers.get(node);
    if (offer != null && hasOffered(node)) {
      return offer.percent;
    }
    return host.probation.includes(node) ? 0 : WHOLE;
  }

  private boolean isFresh() {
    return !host.hasPassed(FRESH_GRACES * host.settings.repairGraceNanos(), installedAt);
  }

  /** An owner has these flaws too. Those that it has because it owns the shard do not count. */
  private double discounted(double share) {
    return capped(share) * (isFresh() ? FRESH_COPY : 1);
  }

  private double capped(double share) {
    return host.probation.isStarved() ? Math.min(share, STARVED) : share;
  }
}
