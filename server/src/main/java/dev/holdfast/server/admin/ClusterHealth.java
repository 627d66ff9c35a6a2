package dev.holdfast.server.admin;

import dev.holdfast.host.release.Build;
import dev.holdfast.host.release.Rollout;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.server.admin.ShardHealth.Diagnosis;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /cluster}.
 *
 * @param coordinatorUp the node that answers is connected to the coordinator
 * @param underReplicatedShards not known to have all their replicas up and caught up
 * @param unservedShards not known to have an owner that is serving, with a majority behind it
 * @param troubles the worst first
 * @param shardsWithAcceptedLoss those that have ever gone on after an accepted loss (D4)
 * @param concentrations the zones, and then the machines, that hold some shard's majority
 */
public record ClusterHealth(
    List<Node> nodes,
    boolean coordinatorUp,
    int shards,
    int underReplicatedShards,
    int unservedShards,
    List<Trouble> troubles,
    List<Integer> shardsWithAcceptedLoss,
    List<Concentration> concentrations) {

  /** A node of an earlier release tells of no concentrations. */
  public ClusterHealth {
    concentrations = Objects.requireNonNullElse(concentrations, List.of());
  }

  /**
   * One node.
   *
   * @param up the node answered this census
   * @param takesClients it is up, and neither starting nor stopping
   * @param machine null if it is not known, as that of an earlier release's node
   * @param replicas the shards whose records give it a seat
   * @param leftOut the other shards of which it keeps a copy that a rebuild left out (R6), or may
   *     keep one, if it did not answer
   */
  public record Node(
      String name,
      boolean up,
      boolean takesClients,
      String zone,
      @Nullable String machine,
      String state,
      int replicas,
      int owned,
      int leftOut) {}

  /** Shards that have the same thing wrong with them, on account of the same nodes. */
  public record Trouble(
      String condition,
      boolean shut,
      List<Integer> shards,
      List<String> nodes,
      String why,
      String remedy) {}

  /** Returns the nodes that are up but take no clients, as while they rehearse. */
  public List<String> startingOrStopping() {
    return nodes.stream().filter(it -> it.up() && !it.takesClients()).map(Node::name).toList();
  }

  static ClusterHealth of(Survey survey, boolean coordinatorUp) {
    var ailing = new LinkedHashMap<Diagnosis, List<Integer>>();
    for (ShardHealth shard : survey.shards()) {
      shard
          .diagnose()
          .ifPresent(found ->
              ailing.computeIfAbsent(found, _ -> new ArrayList<>()).add(shard.record().shard()));
    }
    List<Trouble> troubles =
        ailing.entrySet().stream()
            .sorted(Comparator.comparing(entry -> entry.getKey().condition()))
            .map(entry -> describe(entry.getKey(), entry.getValue()))
            .toList();
    int unknown = survey.shardCount() - survey.shards().size();
    return new ClusterHealth(
        nodes(survey),
        coordinatorUp,
        survey.shardCount(),
        unknown + troubles.stream().mapToInt(it -> it.shards().size()).sum(),
        unknown + troubles.stream().filter(Trouble::shut).mapToInt(it -> it.shards().size()).sum(),
        Stream.concat(troubles.stream(), shortOfDisk(survey).stream()).toList(),
        survey.shards().stream()
            .map(ShardHealth::record)
            .filter(record -> record.lossEpoch() > 0)
            .map(ShardMetadata::shard)
            .toList(),
        Concentration.allIn(survey));
  }

  /** Such shards may have all their copies, and a node may be restarted to be given more room. */
  private static Optional<Trouble> shortOfDisk(Survey survey) {
    List<Integer> shards =
        survey.shards().stream()
            .filter(ShardHealth::refusesWrites)
            .map(it -> it.record().shard())
            .toList();
    return shards.isEmpty()
        ? Optional.empty()
        : Optional.of(describe(new Diagnosis(Condition.SHORT_OF_DISK, List.of()), shards));
  }

  /** Replaces the advice about nodes that only seem to be down, since they run another release. */
  ClusterHealth withMismatches(List<Rollout.Node> strangers) {
    return new ClusterHealth(
        nodes,
        coordinatorUp,
        shards,
        underReplicatedShards,
        unservedShards,
        troubles.stream().map(it -> blame(it, strangers)).toList(),
        shardsWithAcceptedLoss,
        concentrations);
  }

  private static Trouble blame(Trouble trouble, List<Rollout.Node> strangers) {
    List<Rollout.Node> concerned =
        strangers.stream().filter(it -> trouble.nodes.contains(it.name())).toList();
    if (concerned.isEmpty()) {
      return trouble;
    }
    String names = concerned.stream().map(Rollout.Node::name).collect(Collectors.joining(", "));
    return new Trouble(
        "release_mismatch",
        trouble.shut,
        trouble.shards,
        trouble.nodes,
        "%s is running on %s, and cannot speak to this node's %s."
            .formatted(concerned.getFirst().build(), names, Build.CURRENT),
        "Stop every node that has the earlier release, and then start them on the later one. No"
            + " node is lost.");
  }

  private static List<Node> nodes(Survey survey) {
    Map<NodeId, Integer> seats = new HashMap<>();
    Map<NodeId, Integer> owned = new HashMap<>();
    for (ShardHealth shard : survey.shards()) {
      shard.record().members().forEach(node -> seats.merge(node, 1, Integer::sum));
      shard.reports().forEach((node, it) -> owned.merge(node, it.serving() ? 1 : 0, Integer::sum));
    }
    var nodes = new ArrayList<Node>();
    for (Member member : survey.roster().members().values()) {
      NodeId node = member.node();
      nodes.add(
          new Node(
              node.name(),
              survey.up().contains(node),
              survey.takingClients().contains(node),
              member.zone(),
              member.knownMachine().orElse(null),
              word(member.state()),
              seats.getOrDefault(node, 0),
              owned.getOrDefault(node, 0),
              (int) survey.shards().stream().filter(it -> it.mayHaveLeftOut(node)).count()));
    }
    return nodes;
  }

  static Trouble describe(Diagnosis diagnosis, List<Integer> shards) {
    Condition condition = diagnosis.condition();
    List<String> nodes = diagnosis.nodes().stream().map(NodeId::name).toList();
    String names = String.join(", ", nodes);
    return new Trouble(
        word(condition),
        condition.shut,
        shards,
        nodes,
        condition.why(names),
        condition.remedy(names));
  }

  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
