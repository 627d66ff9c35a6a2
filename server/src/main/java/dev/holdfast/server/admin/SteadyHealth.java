package dev.holdfast.server.admin;

import dev.holdfast.server.admin.ClusterHealth.Trouble;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A cluster's health over several censuses, without the flicker of handovers.
 *
 * <p>A healthy cluster hands shards over to balance its nodes. A census that falls into a handover
 * finds no owner, or a copy that is behind, although requests only wait for a moment. So these two
 * conditions count only against a shard that none of the censuses found at full strength.
 */
public final class SteadyHealth {
  private static final Set<String> PASSING =
      Set.of(
          ClusterHealth.word(Condition.CHANGING_OWNER), ClusterHealth.word(Condition.CATCHING_UP));

  private static final String SHORT_OF_DISK = ClusterHealth.word(Condition.SHORT_OF_DISK);

  private final Set<Integer> foundWhole = new HashSet<>();
  private ClusterHealth latest;

  /** Starts from one census. */
  public SteadyHealth(ClusterHealth first) {
    latest = first;
    add(first);
  }

  /** Takes a later census. */
  public void add(ClusterHealth health) {
    latest = health;
    var ailing =
        new HashSet<>(
            shardsOf(
                health.troubles().stream().filter(it -> !it.condition().equals(SHORT_OF_DISK))));
    // Otherwise some shards had no record, and the census does not say which.
    if (ailing.size() == health.underReplicatedShards()) {
      for (int shard = 0; shard < health.shards(); shard++) {
        if (!ailing.contains(shard)) {
          foundWhole.add(shard);
        }
      }
    }
  }

  /** Returns whether another census could show that some trouble was only a handover. */
  public boolean isInDoubt() {
    return !foundWhole.containsAll(shardsOf(passing()));
  }

  /** Returns the latest census, less the passing troubles of shards that another found whole. */
  public ClusterHealth health() {
    return new ClusterHealth(
        latest.nodes(),
        latest.coordinatorUp(),
        latest.shards(),
        latest.underReplicatedShards() - countExcused(passing()),
        latest.unservedShards() - countExcused(passing().filter(Trouble::shut)),
        latest.troubles().stream()
            .map(it -> PASSING.contains(it.condition()) ? withoutExcused(it) : it)
            .filter(it -> !it.shards().isEmpty())
            .toList(),
        latest.shardsWithAcceptedLoss(),
        latest.concentrations());
  }

  private Stream<Trouble> passing() {
    return latest.troubles().stream().filter(it -> PASSING.contains(it.condition()));
  }

  private int countExcused(Stream<Trouble> troubles) {
    return (int) shardsOf(troubles).stream().filter(foundWhole::contains).count();
  }

  private Trouble withoutExcused(Trouble it) {
    List<Integer> left = it.shards().stream().filter(shard -> !foundWhole.contains(shard)).toList();
    return new Trouble(it.condition(), it.shut(), left, it.nodes(), it.why(), it.remedy());
  }

  private static List<Integer> shardsOf(Stream<Trouble> troubles) {
    return troubles.flatMap(it -> it.shards().stream()).toList();
  }
}
