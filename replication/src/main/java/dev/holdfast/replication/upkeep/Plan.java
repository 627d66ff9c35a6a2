package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** All that the balancer proposes at one time, the hot shards' moves first. */
record Plan(List<Message.WithRecord> proposals, boolean movesHotShards) {
  /** Hot shards and those in their way move at any time, and the others only if {@code isCalm}. */
  static Plan of(Draft draft, Set<NodeId> ailing, Rebounds rebounds, boolean isCalm) {
    var owners = new OwnerMoves(draft, rebounds::includes);
    var proposals = new ArrayList<>(new HotMoves(draft, owners, ailing).propose());
    boolean movesHotShards = !proposals.isEmpty();
    proposals.addAll(owners.clear());
    if (isCalm) {
      proposals.addAll(new ReplicaMoves(draft).propose());
      proposals.addAll(owners.evenOut());
    }
    proposals.forEach(rebounds::onProposed);
    return new Plan(proposals, movesHotShards);
  }
}
