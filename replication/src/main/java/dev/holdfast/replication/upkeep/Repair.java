package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.placement.Replacements;
import dev.holdfast.replication.shard.Host;
import dev.holdfast.replication.shard.Neighbours;
import dev.holdfast.replication.shard.Replica;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each owner replaces its own shards' voters that are gone, barred, too slow, full or draining. */
public final class Repair {
  /** More at once would share the same credit, and only make each finish later. */
  private static final int CHANGES_MAX = 4;

  /** A newcomer has this many silences to be heard from, before another is tried. */
  private static final int NEWCOMER_TIMEOUT = 5;

  /** What the whole cluster should begin in a second. Each costs the coordinator three writes. */
  private static final int REPLACEMENTS_PER_SECOND = 300;

  /** A survey reads the whole map on a loop that serves, so that of a larger map lasts longer. */
  private static final int SHARDS_PER_ROUND = 1024;

  /** Its multiples fall evenly between whole numbers, however few of them are taken. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  private final Host host;
  private final Settings settings;
  private final Collection<Replica> replicas;

  private Map<NodeId, Long> missingSince = new HashMap<>();
  private final Map<NodeId, Long> shunnedSince = new HashMap<>();
  private long ranAt;
  private @Nullable Survey survey;

  /** The shards that needed a new voter, the neediest first, and what chooses those. */
  private final class Survey {
    final long madeAt = host.now();
    final Roster roster = host.roster();
    final Set<NodeId> missing = missingSince.keySet();
    final ArrayDeque<Replica> needy;
    final Replacements replacements = new Replacements(roster, host.map());
    final Set<NodeId> standIns = mayLackTheirVolumes();

    Survey(List<Replica> needy) {
      this.needy = new ArrayDeque<>(needy);
    }

    boolean isCurrent() {
      long rounds = host.map().shardCount() / SHARDS_PER_ROUND;
      return !needy.isEmpty()
          && !host.hasPassed(rounds * settings.retryNanos(), madeAt)
          && roster.equals(host.roster())
          && missing.equals(missingSince.keySet());
    }
  }

  /** {@code replicas} is a live view of the node's replicas. */
  public Repair(Host host, Collection<Replica> replicas) {
    this.host = host;
    this.settings = host.settings();
    this.replicas = replicas;
  }

  public void tick() {
    if (!host.hasPassed(settings.retryNanos(), ranAt)) {
      return;
    }
    ranAt = host.now();
    Neighbours neighbours = host.neighbours();
    noteMissing(neighbours);
    shunnedSince.values().removeIf(since -> host.hasPassed(settings.repairGraceNanos(), since));
    // An owner does not rest during a change, or while it has left a voter behind.
    List<Replica> changing =
        served(host.awakeReplicas()).filter(replica -> replica.record().isChanging()).toList();
    changing.forEach(this::callOffIfStuck);
    int changesMax =
        CHANGES_MAX
            * Grain.of(host.map().shardCount() / Math.max(1, host.roster().members().size()));
    if (changing.size() < changesMax && hasSomewhereToGo(neighbours)) {
      if (survey == null || !survey.isCurrent()) {
        List<Replica> needy = neediestFirst(isAnyNodeGoing() ? replicas : host.awakeReplicas());
        survey = needy.isEmpty() ? null : new Survey(needy);
      }
      if (survey != null) {
        replace(survey, changesMax - changing.size());
      }
    }
  }

  private static Stream<Replica> served(Collection<Replica> some) {
    return some.stream().filter(Replica::isServing);
  }

  private boolean hasSomewhereToGo(Neighbours neighbours) {
    return host.roster().members().values().stream()
        .filter(member -> member.state() == Member.State.ACTIVE)
        .map(Member::node)
        .filter(node -> !host.isSelf(node) && mayJoin(node))
        .anyMatch(node -> neighbours.shardsSharedWith(node) < replicas.size());
  }

  private boolean isAnyNodeGoing() {
    Roster roster = host.roster();
    return Stream.concat(Stream.of(host.self().node()), host.neighbours().nodes().stream())
        .anyMatch(node ->
            roster.isBarred(node)
                || roster.isDraining(node)
                || host.isOutOfDisk(node)
                || isMissing(node, settings.repairGraceNanos()));
  }

  private List<Replica> neediestFirst(Collection<Replica> some) {
    return some.stream()
        .filter(this::isNeedy)
        .map(replica -> Map.entry(replica, replica.status().inSync().size()))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isNeedy(Replica replica) {
    return replica.isServing() && !replica.record().isChanging() && toReplace(replica).isPresent();
  }

  private void replace(Survey found, long changesMax) {
    for (long begun = 0; begun < changesMax && !found.needy.isEmpty(); ) {
      Replica replica = found.needy.remove();
      if (!isNeedy(replica)) {
        continue;
      }
      ShardMetadata record = replica.record();
      ReplicaId leaving = toReplace(replica).orElseThrow();
      Optional<ReplicaId> newcomer =
          found.replacements.choose(
              record,
              leaving.node(),
              node ->
                  mayJoin(node)
                      && !found.standIns.contains(node)
                      && !host.misfits().includes(record.shard(), node));
      if (newcomer.isPresent() && replica.move(record.votersWith(newcomer.get(), leaving))) {
        begun++;
      }
    }
  }

  /**
   * R6: while a shard is shut from a rebuild, the nodes whose disks it missed, and those whose
   * disks have no seat, since the records that name them may all be on missing disks. What they
   * were given would vanish when the operator mounts those disks.
   */
  private Set<NodeId> mayLackTheirVolumes() {
    var missed = new HashSet<NodeId>();
    var seated = new HashSet<ReplicaId>();
    for (int shard = 0; shard < host.map().shardCount(); shard++) {
      ShardMetadata record = host.map().record(shard);
      if (record == null && Generation.numberOf(host.self().run()) > 0) {
        return host.roster().members().keySet();
      }
      if (record != null) {
        record.seats().forEach(seated::add);
        record
            .seats()
            .filter(it -> record.provisional() && it.disk() == ReplicaId.NO_DISK)
            .forEach(it -> missed.add(it.node()));
      }
    }
    if (!missed.isEmpty()) {
      host.roster().members().values().stream()
          .filter(member -> !seated.contains(member.replica()))
          .forEach(member -> missed.add(member.node()));
    }
    return missed;
  }

  /** A voter that is gone comes before one that is draining, which still holds a good copy. */
  private Optional<ReplicaId> toReplace(Replica replica) {
    Roster roster = host.roster();
    List<ReplicaId> voters = replica.record().voters();
    long timeout = settings.repairGraceNanos() + turnNanos(replica.record());
    return voters.stream()
        .filter(v -> roster.isBarred(v.node()) || isMissing(v.node(), timeout))
        .findFirst()
        .or(() -> voters.stream().filter(v -> replica.hasLeftBehind(v.node())).findFirst())
        .or(() -> voters.stream().filter(v -> roster.isDraining(v.node())).findFirst());
  }

  /**
   * How long after the grace period it is this shard's turn. When a whole zone is lost, all periods
   * end at once, and the stampede would hurt more than the loss did. One node's shards hardly wait.
   */
  private long turnNanos(ShardMetadata record) {
    Roster roster = host.roster();
    double seats = (double) host.map().shardCount() * record.voters().size();
    double lost = seats * roster.absent().size() / Math.max(1, roster.members().size());
    double spread =
        Math.min(lost / REPLACEMENTS_PER_SECOND * 1e9, 2.0 * settings.repairGraceNanos());
    return (long) (spread * (record.shard() * GOLDEN_RATIO % 1));
  }

  private void callOffIfStuck(Replica replica) {
    ShardMetadata record = replica.record();
    for (ReplicaId planned : record.planned()) {
      if (record.voters().contains(planned)) {
        continue;
      }
      NodeId newcomer = planned.node();
      boolean lacksRoom = lacksRoom(replica, newcomer);
      if (lacksRoom && replica.hasBegunWith(newcomer)) {
        replica.onMisfit(newcomer);
      }
      if (lacksRoom
          || host.misfits().includes(record.shard(), newcomer)
          || isMissing(newcomer, NEWCOMER_TIMEOUT * settings.silenceNanos())) {
        shunnedSince.put(newcomer, host.now());
        replica.move(record.voters());
      }
    }
  }

  /**
   * A copy that has begun may be what makes its disk short. Calling it off would free the room, and
   * it would begin again. So it goes on while it fits, unless that would stop the shard's writes.
   */
  private boolean lacksRoom(Replica replica, NodeId newcomer) {
    if (!host.isShortOfDisk(newcomer)) {
      return false;
    }
    List<NodeId> planned = replica.record().planned().stream().map(ReplicaId::node).toList();
    int half = planned.size() / 2;
    return host.isOutOfDisk(newcomer)
        || !replica.hasBegunWith(newcomer)
        || (countRoomy(planned) <= half && countRoomy(replica.status().inSync()) > half);
  }

  private long countRoomy(List<NodeId> nodes) {
    return nodes.stream().filter(node -> !host.isShortOfDisk(node)).count();
  }

  private void noteMissing(Neighbours neighbours) {
    var stillMissing = new HashMap<NodeId, Long>();
    for (NodeId node : neighbours.nodes()) {
      if (!host.liveness().isUp(node)) {
        stillMissing.put(node, missingSince.getOrDefault(node, host.now()));
      }
    }
    missingSince = stillMissing;
  }

  private boolean isMissing(NodeId node, long forNanos) {
    Long since = missingSince.get(node);
    return since != null && host.hasPassed(forNanos, since);
  }

  private boolean mayJoin(NodeId node) {
    return !host.roster().absent().contains(node)
        && !host.isShortOfDisk(node)
        && !missingSince.containsKey(node)
        && !shunnedSince.containsKey(node);
  }
}
