package dev.holdfast.server.admin;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.placement.Majorities;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Shards that have most of their voters in one place, whose loss would shut them. They may be at
 * full strength, and a cluster on one machine has no cure, so this is no {@link
 * ClusterHealth.Trouble}.
 *
 * @param kind {@code zone} or {@code machine}
 */
public record Concentration(String kind, String name, List<Integer> shards) {
  static List<Concentration> allIn(Survey survey) {
    var majorities = new Majorities(survey.roster());
    return Stream.concat(
            find(survey, "zone", majorities::zoneOf),
            find(survey, "machine", majorities::machineOf))
        .toList();
  }

  private static Stream<Concentration> find(
      Survey survey, String kind, Function<ShardMetadata, Optional<String>> holder) {
    var held = new TreeMap<String, List<Integer>>();
    for (ShardHealth shard : survey.shards()) {
      holder
          .apply(shard.record())
          .ifPresent(name ->
              held.computeIfAbsent(name, _ -> new ArrayList<>()).add(shard.record().shard()));
    }
    return held.entrySet().stream().map(it -> new Concentration(kind, it.getKey(), it.getValue()));
  }
}
