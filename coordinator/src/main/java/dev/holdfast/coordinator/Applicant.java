package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What a starting node says of itself.
 *
 * @param capacity how much it can do, in cores
 * @param lastRun the latest run that its disk shows, or 0
 * @param markedRun the run for which its mark vouches (D2), or 0
 * @param shardsHeld the shards that its store holds
 * @param remembered the records on its disk (R1)
 * @param shardsBehind those whose copy holds nothing of its remembered record's epoch (D7)
 * @param roster the nodes as its disk remembers them (R1)
 */
public record Applicant(
    NodeId node,
    String zone,
    String machine,
    int capacity,
    long disk,
    long lastRun,
    long markedRun,
    Addresses addresses,
    Set<Integer> shardsHeld,
    List<ShardMetadata> remembered,
    Set<Integer> shardsBehind,
    List<Member> roster) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  public Applicant {
    checkName(node.name());
    checkName(zone);
    checkName(machine);
  }

  /** Refuses what cannot be the name of a node, a zone or a machine. */
  public static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "'%s' is not a valid name: use up to 63 letters, digits, dots, dashes and underscores"
              .formatted(name));
    }
  }
}
