package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.message.Message;
import java.util.HashMap;
import java.util.Map;

/**
 * The shards that the balancer handed to a node which soon passed them on by itself. The balancer
 * knows only of writes, while an owner also flees from a crowd of readers. It would hand such a
 * shard back in every round.
 */
final class Rebounds {
  private static final int ROUNDS_WATCHED = 10;
  private static final int ROUNDS_REMEMBERED = 300;

  private final Map<Integer, Watch> watched = new HashMap<>();
  private final Map<Integer, Long> rememberedUntilRound = new HashMap<>();
  private long round;

  /** The handover takes an epoch, and so does any further change of owner. */
  private record Watch(long epochBefore, long untilRound) {}

  void onProposed(Message.WithRecord proposal) {
    if (proposal instanceof Message.HandOver) {
      watched.put(proposal.shard(), new Watch(proposal.record().epoch(), round + ROUNDS_WATCHED));
    } else {
      watched.remove(proposal.shard());
    }
  }

  void onRecord(ShardMetadata record) {
    Watch watch = watched.isEmpty() ? null : watched.get(record.shard());
    if (watch != null && record.epoch() > watch.epochBefore + 1) {
      rememberedUntilRound.put(record.shard(), round + ROUNDS_REMEMBERED);
    }
  }

  /** Returns whether it has forgotten any. */
  boolean onRound() {
    round++;
    watched.values().removeIf(watch -> watch.untilRound <= round);
    return rememberedUntilRound.values().removeIf(until -> until <= round);
  }

  boolean includes(int shard) {
    return rememberedUntilRound.containsKey(shard);
  }
}
