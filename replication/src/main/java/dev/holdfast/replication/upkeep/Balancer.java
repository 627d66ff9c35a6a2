package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.Message.ShardLoad;
import dev.holdfast.replication.shard.Host;
import dev.holdfast.replication.shard.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Runs on every node. Each reports its {@link Demand} to the first available node of the roster,
 * and that one proposes moves to owners. Nothing waits for it, and two at once would do no harm, so
 * the roster is all the election that it needs.
 *
 * <p>It works in rounds, but a crowd cannot wait for those. A surge is reported at the next
 * <em>glance</em>, and each step of a hot shard's move is proposed at the glance after the last.
 */
public final class Balancer {
  private static final int ROUNDS_PER_GRACE = 30;
  private static final int GLANCES_PER_ROUND = 20;

  /** Demand is counted over a part of a round, or the calm before a surge would dilute it. */
  private static final int COUNTS_PER_ROUND = 5;

  /** Rounds for which the roster must have stood still: a restart in turn is not a new layout. */
  private static final int CALM_ROUNDS = 10;

  /** Rounds after a hot shard's last step. Its nodes have no strength for other moves till then. */
  private static final int HOT_CALM_ROUNDS = 4;

  /** Evening out reads the whole map on a loop that serves, so a larger map is read less often. */
  private static final int SHARDS_PER_ROUND = 8192;

  /** Nor is it read while more records than this change in a round, as when a node is healing. */
  private static final int CHANGES_PER_ROUND_MAX = 64;

  // Rounds that a report is believed for.
  private static final int ANNOUNCEMENT_ROUNDS = 5;
  private static final int DEMAND_ROUNDS = 2;

  private final Host host;
  private final Map<Integer, Replica> replicas;
  private final Supplier<Map<Integer, Long>> enteredWrites;
  private final long roundNanos;
  private final Demand demand = new Demand();
  private final Heat heat = new Heat();
  private final Weights weights = new Weights();
  private final Rebounds rebounds = new Rebounds();

  private List<Member> available = List.of();
  private long calmSince;
  private long hotMovedAt;
  private long evenedOutAt;
  private long ranAt;
  private long glancedAt;
  private long reportedAt;
  private int changesInRound;
  private boolean hasNews = true;
  private boolean hasHotNews;
  private boolean hasReports;

  /**
   * The last report may have gone to an earlier balancer, or was of a rise and counted the calm
   * before it.
   */
  private boolean isReportOwed;

  private Map<Integer, Integer> lastHeats = Map.of();
  private Set<NodeId> lastOnProbation = Set.of();
  private final Map<NodeId, Long> onProbationSince = new HashMap<>();

  /** The nodes that have been on probation for as long as a dead one is waited for. */
  private Set<NodeId> ailing = Set.of();

  /**
   * @param replicas a live view of the node's replicas, by shard
   * @param enteredWrites how many have entered at this node since it was last asked, by shard
   */
  public Balancer(
      Host host, Map<Integer, Replica> replicas, Supplier<Map<Integer, Long>> enteredWrites) {
    this.host = host;
    this.replicas = replicas;
    this.enteredWrites = enteredWrites;
    roundNanos = host.settings().repairGraceNanos() / ROUNDS_PER_GRACE;
    host.map().onChange(this::onRecord);
  }

  public void onLoad(NodeId from, Message.Load load) {
    heat.onAnnounced(from, known(load.shards()), host.now() + ANNOUNCEMENT_ROUNDS * roundNanos);
    hasReports = true;
  }

  public void onDemand(NodeId from, Message.Demand report) {
    heat.onDemand(from, known(report.shards()), host.now() + DEMAND_ROUNDS * roundNanos);
    hasReports = true;
  }

  /** Reports a shard as at least this busy for a time, wherever it is. */
  public void expect(int shard, long writesPerSecond, long forNanos) {
    heat.expect(shard, writesPerSecond, host.now() + forNanos);
  }

  public void tick() {
    if (!host.hasPassed(Math.max(1, roundNanos / GLANCES_PER_ROUND), glancedAt)) {
      return;
    }
    glancedAt = host.now();
    demand.add(enteredWrites.get());
    if (host.hasPassed(roundNanos, ranAt)) {
      ranAt = host.now();
      runRound();
      changesInRound = 0;
    }
    if (!available.isEmpty()) {
      glance();
    }
  }

  private void runRound() {
    List<Member> nowAvailable = host.roster().available();
    if (!nowAvailable.equals(available)) {
      available = nowAvailable;
      calmSince = host.now();
      isReportOwed = true;
      hasNews = true;
    }
    if (available.isEmpty()) {
      return;
    }
    if (!host.isSelf(elected())) {
      host.tellOfProbation(elected());
    }
    announce();
    if (host.isSelf(elected())) {
      Map<Integer, Integer> heats = heat.weights(host.now());
      Map<Integer, Integer> before = weights.steady();
      weights.onRound(heats);
      noteAiling();
      hasNews |= rebounds.onRound();
      hasNews |= !weights.steady().equals(before) || !onProbation().equals(lastOnProbation);
      boolean evensOut = isCalm() && isDueToEvenOut();
      boolean isAnyBusy = !heats.isEmpty() || !lastHeats.isEmpty() || !weights.steady().isEmpty();
      if ((hasNews && (evensOut || isAnyBusy)) || hasHotNews || hasFlared(heats)) {
        balance(heats, evensOut);
      }
    }
  }

  private void noteAiling() {
    Set<NodeId> onProbation = onProbation();
    onProbationSince.keySet().retainAll(onProbation);
    onProbation.forEach(node -> onProbationSince.putIfAbsent(node, host.now()));
    Set<NodeId> before = ailing;
    ailing =
        onProbationSince.entrySet().stream()
            .filter(it -> host.hasPassed(host.settings().repairGraceNanos(), it.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    hasNews |= !ailing.equals(before);
  }

  private boolean isCalm() {
    return host.hasPassed(CALM_ROUNDS * roundNanos, calmSince)
        && host.hasPassed(HOT_CALM_ROUNDS * roundNanos, hotMovedAt);
  }

  private boolean isDueToEvenOut() {
    int rounds = host.map().shardCount() / SHARDS_PER_ROUND;
    return host.hasPassed(rounds * roundNanos, evenedOutAt)
        && (rounds == 0 || changesInRound <= CHANGES_PER_ROUND_MAX);
  }

  private void glance() {
    boolean isCounted = demand.countedNanos(host.now()) >= roundNanos / COUNTS_PER_ROUND;
    boolean hasSurged = demand.hasSurged(host.now(), shareOf(Weights.HOT_WRITES_PER_CORE));
    if (hasSurged || (isCounted && (isReportOwed || host.hasPassed(roundNanos, reportedAt)))) {
      isReportOwed = demand.hasSurged(host.now(), shareOf(Weights.WRITES_PER_WEIGHT));
      reportDemand();
    } else if (isCounted) {
      demand.restart(host.now());
    }
    if (host.isSelf(elected()) && (hasReports || hasHotNews)) {
      hasReports = false;
      Map<Integer, Integer> heats = heat.weights(host.now());
      if (hasHotNews || hasFlared(heats)) {
        balance(heats, false);
      }
    }
  }

  private void announce() {
    var load = new Message.Load(heat.expected(host.now()));
    if (host.isSelf(elected())) {
      onLoad(elected(), load);
    } else if (!load.shards().isEmpty()) {
      host.send(elected(), load);
    }
  }

  private void reportDemand() {
    reportedAt = host.now();
    long rateMin = shareOf(Weights.WRITES_PER_WEIGHT);
    long hotRate = shareOf(Weights.HOT_WRITES_PER_CORE);
    var report = new Message.Demand(demand.takeReport(host.now(), rateMin, hotRate));
    if (host.isSelf(elected())) {
      onDemand(elected(), report);
    } else if (!report.shards().isEmpty()) {
      host.send(elected(), report);
    }
  }

  /** What enters at one node, of a rate that is spread over all. */
  private long shareOf(long writesPerSecond) {
    return Math.ceilDiv(writesPerSecond, available.size());
  }

  /** Whether some shard may have become too hot for its nodes since the last proposals. */
  private boolean hasFlared(Map<Integer, Integer> heats) {
    return heats.entrySet().stream()
        .anyMatch(it ->
            it.getValue() >= Weights.HOT_MIN
                && it.getValue() > 1.25 * lastHeats.getOrDefault(it.getKey(), 1));
  }

  private void onRecord(ShardMetadata record) {
    hasNews = true;
    changesInRound++;
    rebounds.onRecord(record);
    if (lastHeats.getOrDefault(record.shard(), 1) >= Weights.HOT_MIN) {
      hasHotNews = true;
      hotMovedAt = host.now();
    }
  }

  private void balance(Map<Integer, Integer> heats, boolean isCalm) {
    Set<NodeId> onProbation = onProbation();
    var draft = new Draft(host.map(), available, weights.steady(), heats, onProbation);
    Plan plan = Plan.of(draft, ailing, rebounds, isCalm);
    // An owner declines a hot shard's next step while its newcomer is still a moment behind.
    hasHotNews = plan.movesHotShards() && !host.hasPassed(roundNanos, hotMovedAt);
    if (isCalm) {
      lastOnProbation = onProbation;
      evenedOutAt = host.now();
    }
    lastHeats = heats;
    // A proposal may be lost or declined, so only a calm round with none lets the balancer rest.
    hasNews = !isCalm || !plan.proposals().isEmpty();
    plan.proposals().forEach(this::deliver);
  }

  private NodeId elected() {
    return available.getFirst().node();
  }

  private Set<NodeId> onProbation() {
    return available.stream()
        .map(Member::node)
        .filter(host.probation()::includes)
        .collect(Collectors.toSet());
  }

  private List<ShardLoad> known(List<ShardLoad> loads) {
    return loads.stream().filter(it -> it.shard() < host.map().shardCount()).toList();
  }

  private void deliver(Message.WithRecord proposal) {
    NodeId owner = Objects.requireNonNull(proposal.record().owner()).node();
    if (!host.isSelf(owner)) {
      host.send(owner, proposal);
      return;
    }
    Replica replica = replicas.get(proposal.shard());
    if (replica != null) {
      replica.onMessage(host.self(), proposal);
    }
  }
}
