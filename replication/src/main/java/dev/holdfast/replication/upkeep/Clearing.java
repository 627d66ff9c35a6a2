package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.upkeep.Draft.Station;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Hands a large node's other shards away as soon as a hot shard begins to move to it. The crowd
 * piles up during the move, and the new owner needs all its cores to work that off.
 */
final class Clearing {
  private static final int MOVES_PER_NODE_MAX = 64;

  private final Draft draft;

  Clearing(Draft draft) {
    this.draft = draft;
  }

  List<Message.HandOver> propose() {
    List<Station> hosts = draft.stations().stream().filter(this::isAwaitedByACrowd).toList();
    var moves = new ArrayList<Message.HandOver>();
    for (Station from : hosts) {
      from.owned.stream()
          .filter(record -> draft.isMovable(record) && !isHotForSmallNodes(record))
          .limit(MOVES_PER_NODE_MAX)
          .forEach(record ->
              draft
                  .staying(record, from)
                  .filter(to -> draft.takesMore(to) && !hosts.contains(to))
                  .min(Comparator.comparingDouble(to -> to.load / to.size))
                  .ifPresent(to -> moves.add(draft.handOver(record, from, to))));
    }
    return moves;
  }

  /** It owns a shard that is hot even for it, or is to have one that a smaller node owns. */
  private boolean isAwaitedByACrowd(Station station) {
    return station.size > 1
        && station.held.stream()
            .filter(record -> station.isHotWith(draft.heat(record)))
            .flatMap(record -> draft.ownerOf(record).stream())
            .anyMatch(owner -> owner.equals(station) || owner.size < station.size);
  }

  private boolean isHotForSmallNodes(ShardMetadata record) {
    return draft.heat(record) >= Weights.HOT_MIN;
  }
}
