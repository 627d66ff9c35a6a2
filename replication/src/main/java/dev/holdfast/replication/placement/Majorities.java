package dev.holdfast.replication.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** Finds the one zone or machine whose loss would take most of a shard's voters. */
public record Majorities(Roster roster) {
  /** Empty if there is no other zone, up or down: such a cluster does not use zones. */
  public Optional<String> zoneOf(ShardMetadata record) {
    return holderOf(record, Member::zone).filter(this::hasNodeOutside);
  }

  public Optional<String> machineOf(ShardMetadata record) {
    return holderOf(record, Member::machine);
  }

  private boolean hasNodeOutside(String zone) {
    return roster.members().values().stream()
        .anyMatch(it -> it.state() == Member.State.ACTIVE && !it.zone().equals(zone));
  }

  private Optional<String> holderOf(ShardMetadata record, Function<Member, String> place) {
    return record.voters().stream()
        .map(voter -> roster.members().get(voter.node()))
        .filter(Objects::nonNull)
        .collect(groupingBy(place, counting()))
        .entrySet()
        .stream()
        .filter(held -> held.getValue() > record.voters().size() / 2)
        .map(Map.Entry::getKey)
        .findAny();
  }
}
