package dev.holdfast.replication.shard;

import dev.holdfast.replication.ReplicaEvent;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import java.util.function.Predicate;

/**
 * Pauses a shard that has swamped its owner, while it is copied to a larger node. An owner that
 * went on would answer a small part of the crowd, and leave the copy so little CPU that the rest
 * waited several times as long. See journal/leaving-a-swamped-host.md.
 *
 * <p>The pause begins before the balancer has proposed anything, since by then the owner would have
 * taken on seconds of work. It is short unless a move follows, and bounded even then.
 *
 * <p>An owner that keeps a crowd waiting hands the shard to a voter that would give it clearly more
 * ({@link Ranking}), once staying has cost about as much as moving does. One that is starved also
 * sheds quiet shards, one at a time, until it has time to spare. See
 * journal/hosts-with-no-time-to-spare.md.
 */
final class Evacuation {
  /** A tenth of a second's work or more, so a pause in vain adds to waits that are long anyway. */
  private static final int SWAMPING_REQUESTS_PER_CORE = 256;

  /** A move costs a shard about what it does in this time, for its successor is cold. */
  private static final double MOVE_NANOS = 600_000_000;

  /** An owner whose queue takes longer to grow is answering much of its crowd, and goes on. */
  private static final long SWAMPING_NANOS_MAX = 200_000_000;

  /** A shard that takes longer to copy must serve meanwhile. */
  private static final int PAUSE_SILENCES_MAX = 3;

  private enum Step {
    READY,
    PAUSING,
    /** Serving for a grace period, so that a shard which cannot move is seldom paused. */
    BACKING_OFF
  }

  private final Replica replica;
  private final Host host;
  private final Owner owner;
  private final Ranking ranking;
  private Step step = Step.READY;
  private long calmAt;
  private long pausedAt;
  private long logEndAtLastTick;
  private long tickedAt;

  /** The work that the best voter would have done beyond this owner's, while a crowd waited. */
  private double regretNanos;

  Evacuation(Replica replica, Owner owner) {
    this.replica = replica;
    this.host = replica.host;
    this.owner = owner;
    ranking = replica.ranking;
    calmAt = host.now();
    tickedAt = calmAt;
  }

  boolean isPausing() {
    return step == Step.PAUSING;
  }

  boolean isIdle() {
    return step == Step.READY;
  }

  void onWake() {
    regretNanos = 0;
    tickedAt = host.now();
    calmAt = host.now();
  }

  void tick() {
    // The balancer would propose it too, but hears of a new voter late in a large fleet.
    if (step != Step.READY) {
      handOverToBestOf(ranking::isStepUp);
    }
    leaveForBetterHost();
    if (host.probation.isStarved()) {
      leaveStarvedHost();
    }
    logEndAtLastTick = replica.copy.log().end();
    switch (step) {
      case READY -> {
        if (isSwamped()
            && host.roster().available().stream().map(Member::node).anyMatch(ranking::isStepUp)) {
          step = Step.PAUSING;
          pausedAt = host.now();
          replica.report(ReplicaEvent.Kind.EVACUATING);
        }
      }
      case PAUSING -> {
        if (host.hasPassed(pauseNanosMax(), pausedAt)) {
          step = Step.BACKING_OFF;
          owner.resume();
        }
      }
      case BACKING_OFF -> {
        if (host.hasPassed(host.settings.repairGraceNanos(), pausedAt)) {
          step = Step.READY;
        }
      }
    }
  }

  /** A far better voter gets the shard within a second, and one a little better after many. */
  private void leaveForBetterHost() {
    double share = ranking.presentShare();
    double gain = owner.isBehind() ? bestGainOver(share) : 1;
    double regretted = (gain - Ranking.GAIN_MIN) * (host.now() - tickedAt);
    regretNanos = Math.clamp(regretNanos + regretted, 0, MOVE_NANOS);
    tickedAt = host.now();
    if (regretNanos >= MOVE_NANOS) {
      retreatTo(node -> ranking.hasOffered(node) && isClearlyBetter(node, share));
    }
  }

  private double bestGainOver(double share) {
    return replica.record().voters().stream()
        .map(ReplicaId::node)
        .filter(node -> !host.isSelf(node) && ranking.hasOffered(node))
        .mapToDouble(node -> ranking.gainOf(node, share))
        .reduce(1, Math::max);
  }

  private boolean isClearlyBetter(NodeId node, double share) {
    return ranking.gainOf(node, share) > Ranking.GAIN_MIN;
  }

  private void retreatTo(Predicate<NodeId> isBetter) {
    if (handOverToBestOf(isBetter)) {
      ranking.onRetreat();
    }
  }

  private void leaveStarvedHost() {
    int own = host.capacityOf(host.self.node());
    if (owner.requestsInHand() >= Backlog.CROWD_MIN) {
      retreatTo(node -> isClearlyBetter(node, ranking.usualShare()));
    } else if (isQuiet()
        && host.probation.shouldShed()
        && handOverToBestOf(
            node -> isSteady(node) && host.capacityOf(node) >= own && isSmallestVoter(node))) {
      host.probation.postponeShedding();
    }
  }

  /** Even a hot shard has moments with nothing in hand, but no tick without a write. */
  private boolean isQuiet() {
    return !owner.hasWorkInHand()
        && !owner.isLoading()
        && replica.copy.log().end() == logEndAtLastTick;
  }

  /** All that is shed would otherwise land on the few large nodes, which hot shards need. */
  private boolean isSmallestVoter(NodeId node) {
    return replica.record().voters().stream()
        .allMatch(voter -> host.capacityOf(voter.node()) >= host.capacityOf(node));
  }

  /** The best may lag, above all behind an owner that is starved, and then the next must do. */
  private boolean handOverToBestOf(Predicate<NodeId> isBetter) {
    return replica.record().voters().stream()
        .map(ReplicaId::node)
        .filter(isBetter)
        .sorted(ranking.bestFirst())
        .anyMatch(owner::handOver);
  }

  private long pauseNanosMax() {
    boolean hasWayOut = replica.record().members().stream().anyMatch(ranking::isStepUp);
    return (hasWayOut ? PAUSE_SILENCES_MAX : 1) * host.settings.silenceNanos();
  }

  private boolean isSwamped() {
    int inHand = owner.requestsInHand();
    if (inHand < SWAMPING_REQUESTS_PER_CORE / 2) {
      calmAt = host.now();
      return false;
    }
    return !host.hasPassed(SWAMPING_NANOS_MAX, calmAt)
        && inHand / SWAMPING_REQUESTS_PER_CORE >= host.capacityOf(host.self.node());
  }

  private boolean isSteady(NodeId node) {
    return !host.probation.includes(node);
  }
}
