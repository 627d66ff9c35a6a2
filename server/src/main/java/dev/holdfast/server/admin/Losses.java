package dev.holdfast.server.admin;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The answer to {@code GET /losses}: what the shards' records say of accepted losses. An order's
 * own reply may be lost, and its repeat then finds nothing to do.
 *
 * @param accepted the last of each shard that has had one, in order
 * @param withoutCopy the shards of which no node that answered has any copy
 */
public record Losses(List<Loss> accepted, List<Integer> withoutCopy) {
  /** A loss, and the epoch that began with it. */
  public record Loss(int shard, long epoch) {}

  static Losses of(Survey survey) {
    return new Losses(
        survey.shards().stream()
            .map(ShardHealth::record)
            .filter(record -> record.lossEpoch() > 0)
            .map(record -> new Loss(record.shard(), record.lossEpoch()))
            .toList(),
        survey.shards().stream()
            .filter(ShardHealth::hasNoCopy)
            .map(shard -> shard.record().shard())
            .toList());
  }

  /** Adds to an order's reply whatever else has been accepted since {@code before}. */
  public Orders.Accepted since(Losses before, Orders.Accepted reply) {
    var shards = new TreeSet<>(reply.shards());
    var empty = new TreeSet<>(reply.empty());
    Set<Loss> known = Set.copyOf(before.accepted);
    Set<Integer> hadNoCopy = Set.copyOf(before.withoutCopy);
    for (Loss loss : accepted) {
      if (!known.contains(loss) && shards.add(loss.shard) && hadNoCopy.contains(loss.shard)) {
        empty.add(loss.shard);
      }
    }
    return new Orders.Accepted(List.copyOf(shards), List.copyOf(empty));
  }
}
