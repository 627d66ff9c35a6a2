package dev.holdfast.replication.rebuild;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.placement.Copysets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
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
 * voters were ever in charge without them. R2 does not cover a disk that was replaced, so the shard
 * stays shut unless every voter's disk is there (R7).
 */
public final class Rebuild {
  /** Versions start again with each generation, but epochs only rise. */
  private static final BinaryOperator<ShardMetadata> NEWER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(ShardMetadata::epoch).thenComparingLong(ShardMetadata::version));

  /** Stands in for the zone of a lost node that no disk's roster has. */
  private static final String UNKNOWN_ZONE = "unknown";

  private final int shardCount;
  private final int replicas;
  private final Set<NodeId> declaredLost;
  private final Set<NodeId> found;
  private final SortedMap<NodeId, DiskReport> reports = new TreeMap<>();
  private final SortedMap<Integer, ShardMetadata> newest = new TreeMap<>();
  private final SortedMap<NodeId, Member> members = new TreeMap<>();

  /**
   * @param declaredLost the nodes that the operator says are switched off for good
   * @param found the nodes that the operator says are back with their latest disks, whatever other
   *     disks remember of them
   */
  public Rebuild(
      int shardCount,
      int replicas,
      Collection<DiskReport> reports,
      Set<NodeId> declaredLost,
      Set<NodeId> found) {
    this.found = found;
    this.shardCount = shardCount;
    this.replicas = replicas;
    this.declaredLost = declaredLost;
    reports.forEach(report -> this.reports.put(report.self().node(), report));
    for (DiskReport report : this.reports.values()) {
      report.remembered().records().forEach(it -> newest.merge(it.shard(), it, NEWER));
      report.remembered().members().forEach(it -> members.merge(it.node(), it, Rebuild::barredOf));
    }
    newest.values().stream()
        .flatMap(ShardMetadata::seats)
        .forEach(seat ->
            members.putIfAbsent(seat.node(), new Member(seat, UNKNOWN_ZONE, Member.State.ACTIVE)));
    this.reports.forEach((node, report) -> members.merge(node, report.self(), Rebuild::barredOf));
    reports.stream()
        .map(DiskReport::self)
        .filter(self -> found.contains(self.node()))
        .forEach(self -> members.put(self.node(), self));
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
    List<NodeId> notFound = sorted(found, node -> !reports.containsKey(node));
    if (!notFound.isEmpty()) {
      return Optional.of("there is no report from %s".formatted(notFound));
    }
    List<NodeId> strangers = sorted(declaredLost, node -> !members.containsKey(node));
    if (!strangers.isEmpty()) {
      return Optional.of("no disk has heard of %s".formatted(strangers));
    }
    var conflicts = new Conflicts(reports.values(), newest.values());
    return conflicts
        .barredHolders(this::isBarred)
        .or(() ->
            conflicts.replacedDisks(disk -> hasReported(disk) && !found.contains(disk.node())))
        .or(conflicts::twoHistories)
        .or(() -> conflicts.unawareVoters(found::contains));
  }

  /**
   * Whether most of each shard's disks have reported. R2 says nothing of any other shard: it may
   * have moved on to nodes that no reporting disk has heard of.
   */
  public boolean hasEveryMajority() {
    return IntStream.range(0, shardCount).allMatch(this::hasMajority);
  }

  /** The shards that cannot reopen by themselves, because a voter's disk has not reported (R7). */
  public List<Integer> shardsLeftShut() {
    return IntStream.range(0, shardCount).filter(it -> !hasEveryVoter(it)).boxed().toList();
  }

  /** A generation that every disk which has reported can promise. */
  public Generation nextGeneration(long token) {
    long last = reports.values().stream().mapToLong(DiskReport::newestGeneration).max().orElse(0);
    return Generation.drawn(last + 1, token);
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
  public List<ShardMetadata> records(Generation generation) {
    Invariant.check(obstacle().isEmpty() && isPromised(generation), "the rebuild is not ready");
    List<Member> living = members().stream().filter(it -> !isBarred(it.node())).toList();
    // A shard that no disk remembers has lost every copy. It needs voters only for accept-loss.
    return Copysets.place(living.size() < replicas ? members() : living, shardCount, replicas)
        .stream()
        .map(placed -> {
          ShardMetadata known = newest.get(placed.shard());
          return known == null
              ? placed.rebuilt(generation, _ -> false)
              : known.rebuilt(generation, this::hasReported);
        })
        .toList();
  }

  private boolean hasMajority(int shard) {
    ShardMetadata record = newest.get(shard);
    return record != null
        && record.electorates().stream()
            .allMatch(set -> set.stream().filter(this::hasReported).count() > set.size() / 2);
  }

  private boolean hasEveryVoter(int shard) {
    ShardMetadata record = newest.get(shard);
    return record != null
        && record.electorates().stream().flatMap(List::stream).allMatch(this::hasReported);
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
   * Any disk's word bars a node, since only a rebuild undoes that. A drain is easily undone, so it
   * is not carried over: the node's own report, which says that it is active, comes last.
   */
  private static Member barredOf(Member known, Member other) {
    return known.state() == Member.State.BARRED ? known : other;
  }

  private static List<NodeId> sorted(Collection<NodeId> nodes, Predicate<NodeId> which) {
    return nodes.stream().filter(which).sorted().toList();
  }
}
