package dev.holdfast.replication.rebuild;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.replication.placement.Copysets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Works out a new coordinator's data from the nodes' reports (R3 to R6).
 *
 * <p>It chooses no logs and judges no disks. Each shard gets the newest record that any disk
 * remembers, and then reopens by an ordinary takeover, as after a power cut (D4). That record may
 * be older than the lost one. But if its voters are enough for T3, then R2 shows that no later
 * voters were ever in charge without them. If they are not enough, the shard stays shut.
 */
public final class Rebuild {
  /** Versions start again with each generation, but epochs only rise. */
  private static final BinaryOperator<ShardRecord> NEWER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(ShardRecord::epoch).thenComparingLong(ShardRecord::version));

  /** Stands in for the zone of a lost node that no disk's roster has. */
  private static final String UNKNOWN_ZONE = "unknown";

  private final int shardCount;
  private final int replicas;
  private final Set<NodeId> declaredLost;
  private final SortedMap<NodeId, DiskReport> reports = new TreeMap<>();
  private final SortedMap<Integer, ShardRecord> newest = new TreeMap<>();
  private final SortedMap<Integer, Map<NodeId, ShardRecord>> remembered = new TreeMap<>();
  private final SortedMap<NodeId, Member> members = new TreeMap<>();

  /**
   * @param declaredLost the nodes that the operator says are switched off for good
   */
  public Rebuild(
      int shardCount, int replicas, Collection<DiskReport> reports, Set<NodeId> declaredLost) {
    this.shardCount = shardCount;
    this.replicas = replicas;
    this.declaredLost = declaredLost;
    reports.forEach(report -> this.reports.put(report.self().node(), report));
    for (DiskReport report : this.reports.values()) {
      for (ShardRecord record : report.remembered().records()) {
        newest.merge(record.shard(), record, NEWER);
        remembered
            .computeIfAbsent(record.shard(), _ -> new TreeMap<>())
            .put(report.self().node(), record);
      }
      report.remembered().members().forEach(it -> members.merge(it.node(), it, Rebuild::barredOf));
    }
    newest.values().stream()
        .flatMap(ShardRecord::seats)
        .forEach(seat ->
            members.putIfAbsent(seat.node(), new Member(seat, UNKNOWN_ZONE, Member.State.ACTIVE)));
    this.reports.forEach((node, report) -> members.merge(node, report.self(), Rebuild::barredOf));
    declaredLost.forEach(
        node -> members.computeIfPresent(node, (_, member) -> member.in(Member.State.BARRED)));
  }

  /** Why these reports are not enough, in words for an operator. More of them may change that. */
  public Optional<String> obstacle() {
    if (newest.isEmpty()) {
      return Optional.of("none of the disks of %s holds a shard".formatted(reports.keySet()));
    }
    List<NodeId> alive = sorted(declaredLost, reports::containsKey);
    if (!alive.isEmpty()) {
      return Optional.of("%s cannot be declared lost while running".formatted(alive));
    }
    // R3: a node that is silent may hold a newer record, or still be serving under it.
    List<NodeId> silent = sorted(members.keySet(), it -> !isBarred(it) && !reports.containsKey(it));
    if (!silent.isEmpty()) {
      return Optional.of("there is no report from %s".formatted(silent));
    }
    List<NodeId> strangers = sorted(declaredLost, node -> !members.containsKey(node));
    if (!strangers.isEmpty()) {
      return Optional.of("no disk has heard of %s".formatted(strangers));
    }
    return newest.values().stream().flatMap(record -> forkBefore(record).stream()).findFirst();
  }

  /**
   * The shards that cannot reopen, because too few of their voters' disks have reported. R2 says
   * nothing of these: they may have moved on to nodes that no reporting disk has heard of.
   */
  public List<Integer> shardsLeftShut() {
    return IntStream.range(0, shardCount).filter(it -> !hasMajority(it)).boxed().toList();
  }

  /** A generation that every disk which has reported can promise. */
  public Generation nextGeneration(long token) {
    long last = reports.values().stream().mapToLong(DiskReport::newestGeneration).max().orElse(0);
    return new Generation(last + 1, token);
  }

  /** R3: only reports that came with the promise are sure to stay true. */
  public boolean isPromised(Generation generation) {
    return !generation.equals(Generation.FIRST)
        && reports.values().stream().allMatch(report -> report.promised().equals(generation));
  }

  /** The new roster, in order of name. */
  public List<Member> members() {
    return List.copyOf(members.values());
  }

  /** Every shard's first record in a generation that has been promised, in order. */
  public List<ShardRecord> records(Generation generation) {
    Invariant.check(obstacle().isEmpty() && isPromised(generation), "the rebuild is not ready");
    List<Member> living = members().stream().filter(it -> !isBarred(it.node())).toList();
    // A shard that no disk remembers has lost every copy. It needs voters only for accept-loss.
    return Copysets.place(living.size() < replicas ? members() : living, shardCount, replicas)
        .stream()
        .map(placed -> {
          ShardRecord found = newest.get(placed.shard());
          return found == null
              ? placed.rebuilt(generation, _ -> false)
              : found.rebuilt(generation, this::hasReported);
        })
        .toList();
  }

  /**
   * D7: nodes that ran under a rolled-back coordinator began a second history of the shard. If both
   * have the same voters, T3 finds the best log. If not, the higher epoch may name the wrong ones.
   */
  private Optional<String> forkBefore(ShardRecord latest) {
    List<NodeId> others =
        holdersOf(
            latest.shard(),
            it ->
                it.isOfGenerationOf(latest)
                    && !latest.mayFollow(it)
                    && !it.voters().equals(latest.voters()));
    if (others.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "shard %d has two histories, one on %s and one on %s, because nodes ran under a coordinator whose data had gone back in time. Move the data folders of one side away, and keep them"
            .formatted(latest.shard(), others, holdersOf(latest.shard(), latest::equals)));
  }

  private List<NodeId> holdersOf(int shard, Predicate<ShardRecord> which) {
    return remembered.getOrDefault(shard, Map.of()).entrySet().stream()
        .filter(held -> which.test(held.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean hasMajority(int shard) {
    ShardRecord record = newest.get(shard);
    return record != null
        && record.electorates().stream()
            .allMatch(set -> set.stream().filter(this::hasReported).count() > set.size() / 2);
  }

  private boolean hasReported(ReplicaId disk) {
    DiskReport report = reports.get(disk.node());
    return report != null && report.self().replica().equals(disk) && !isBarred(disk.node());
  }

  private boolean isBarred(NodeId node) {
    Member member = members.get(node);
    return member != null && member.state() == Member.State.BARRED;
  }

  /**
   * Any disk's word bars a node, since that is never undone. A drain can be, so it is not carried
   * over: the node's own report, which says that it is active, comes last.
   */
  private static Member barredOf(Member known, Member other) {
    return known.state() == Member.State.BARRED ? known : other;
  }

  private static List<NodeId> sorted(Collection<NodeId> nodes, Predicate<NodeId> which) {
    return nodes.stream().filter(which).sorted().toList();
  }
}
