package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.Message.ShardLoad;
import dev.holdfast.replication.shard.Host;
import dev.holdfast.replication.shard.Replica;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Runs on every node. Each reports its busy shards to the first available node of the roster, and
 * that one proposes moves to owners. Nothing waits for it, and two at once would do no harm, so the
 * roster is all the election that it needs.
 */
public final class Balancer {
  private static final int ROUNDS_PER_GRACE = 30;

  /** Rounds for which the roster must have stood still: a restart in turn is not a new layout. */
  private static final int CALM_ROUNDS = 10;

  /** Rounds that a report of load is believed for. */
  private static final int REPORT_ROUNDS = 5;

  /** A shard with fewer turns a second is idle, and so is the first choice for a move. */
  private static final long REPORTED_RATE_MIN = 100;

  private final Host host;
  private final Collection<Replica> replicas;
  private final long roundNanos;
  private final Heat heat = new Heat();

  private Map<Integer, PeakRate> rates = new HashMap<>();
  private List<Member> available = List.of();
  private long calmSince;
  private long ranAt;
  private boolean mapChanged = true;
  private Map<Integer, Integer> lastWeights = Map.of();
  private Set<NodeId> lastOnProbation = Set.of();

  /** {@code replicas} is a live view of the node's replicas. */
  public Balancer(Host host, Collection<Replica> replicas) {
    this.host = host;
    this.replicas = replicas;
    roundNanos = host.settings().repairGraceNanos() / ROUNDS_PER_GRACE;
    host.map().onChange(_ -> mapChanged = true);
  }

  public void onLoad(NodeId from, Message.Load load) {
    List<ShardLoad> known =
        load.shards().stream().filter(it -> it.shard() < host.map().shardCount()).toList();
    heat.onReport(from, known, host.now() + REPORT_ROUNDS * roundNanos);
  }

  /** Reports a shard as at least this busy for a time, wherever it is. */
  public void expect(int shard, long writesPerSecond, long forNanos) {
    heat.expect(shard, writesPerSecond, host.now() + forNanos);
  }

  public void tick() {
    long elapsed = host.now() - ranAt;
    if (elapsed < roundNanos || elapsed == 0) {
      return;
    }
    ranAt = host.now();
    List<Member> nowAvailable = host.roster().available();
    if (!nowAvailable.equals(available)) {
      available = nowAvailable;
      calmSince = host.now();
      mapChanged = true;
    }
    var load = new Message.Load(measure(elapsed));
    if (available.isEmpty()) {
      return;
    }
    NodeId elected = available.getFirst().node();
    if (host.isSelf(elected)) {
      onLoad(elected, load);
      balance();
    } else {
      host.tellOfProbation(elected);
      if (!load.shards().isEmpty()) {
        host.send(elected, load);
      }
    }
  }

  private List<ShardLoad> measure(long elapsedNanos) {
    var busy = new ArrayList<>(heat.expected(host.now()));
    var served = new HashMap<Integer, PeakRate>();
    for (Replica replica : replicas) {
      if (replica.isServing()) {
        int shard = replica.record().shard();
        PeakRate meter = rates.computeIfAbsent(shard, _ -> new PeakRate(replica.turns()));
        served.put(shard, meter);
        long rate = meter.update(replica.turns(), elapsedNanos);
        if (rate >= REPORTED_RATE_MIN) {
          busy.add(new ShardLoad(shard, rate));
        }
      }
    }
    rates = served;
    return busy;
  }

  private void balance() {
    Map<Integer, Integer> weights = heat.weights(host.now());
    Set<NodeId> onProbation =
        available.stream()
            .map(Member::node)
            .filter(host.probation()::includes)
            .collect(Collectors.toSet());
    boolean news =
        mapChanged || !weights.equals(lastWeights) || !onProbation.equals(lastOnProbation);
    if (!news || !host.hasPassed(CALM_ROUNDS * roundNanos, calmSince)) {
      return;
    }
    var draft = new Draft(host.map(), available, weights, onProbation);
    var proposals = new ArrayList<>(new HotMoves(draft).propose());
    proposals.addAll(new ReplicaMoves(draft).propose());
    proposals.addAll(new OwnerMoves(draft).propose());
    proposals.forEach(this::deliver);
    lastWeights = weights;
    lastOnProbation = onProbation;
    // A proposal may be lost or declined, so only a round with none lets the balancer rest.
    mapChanged = !proposals.isEmpty();
  }

  private void deliver(Message.WithRecord proposal) {
    NodeId owner = Objects.requireNonNull(proposal.record().owner()).node();
    if (!host.isSelf(owner)) {
      host.send(owner, proposal);
      return;
    }
    for (Replica replica : replicas) {
      if (replica.record().shard() == proposal.shard()) {
        replica.onMessage(host.self(), proposal);
      }
    }
  }
}
