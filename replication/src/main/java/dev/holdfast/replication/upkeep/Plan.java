package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.message.Message;
import java.util.ArrayList;
import java.util.List;

/**
 * One round's proposals. Making them reads the whole map, which takes tens of milliseconds in a
 * fleet, so it is not done on the loop. An owner declines one whose record has changed meanwhile.
 */
record Plan(List<Message.WithRecord> proposals, boolean movesHotShard) {
  /**
   * Hot shards and those in their way move at any time, and the others only if {@code evensOut}.
   */
  static Plan of(Draft draft, boolean evensOut) {
    var proposals = new ArrayList<>(new HotMoves(draft).propose());
    boolean movesHotShard = !proposals.isEmpty();
    proposals.addAll(new Clearing(draft).propose());
    if (evensOut) {
      proposals.addAll(new ReplicaMoves(draft).propose());
      proposals.addAll(new OwnerMoves(draft).propose());
    }
    return new Plan(proposals, movesHotShard);
  }
}
