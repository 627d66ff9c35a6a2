package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.upkeep.Draft.Station;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Moves shards that are too busy for their nodes to larger ones, the hottest first. An object lives
 * on one node, so that is the only help there is for it.
 *
 * <p>The owner has no strength to spare, so it seeds one larger follower and hands over to it. That
 * one then replaces the other followers, any of which may have to take over. Every step leads to a
 * larger node, so the steps come to an end, and among nodes that are alike there are none.
 *
 * <p>A large follower that has long been on probation is replaced too, by a steady equal. Once
 * another voter failed, every write would wait for it.
 */
final class HotMoves {
  /** A node must have this many times the room for a shard, to be worth copying it to. */
  private static final double GAIN_MIN = 1.25;

  private final Draft draft;
  private final OwnerMoves owners;
  private final Set<NodeId> ailing;

  private record Owned(ShardMetadata record, Station owner) {}

  HotMoves(Draft draft, OwnerMoves owners, Set<NodeId> ailing) {
    this.owners = owners;
    this.ailing = ailing;
    this.draft = draft;
  }

  List<Message.WithRecord> propose() {
    var busy = new ArrayList<Owned>();
    for (Station owner : draft.stations()) {
      owner.owned.stream()
          .filter(record -> draft.heat(record) > 0 && !draft.isMoving(record))
          .forEach(record -> busy.add(new Owned(record, owner)));
    }
    busy.sort(Comparator.comparingInt(shard -> -draft.heat(shard.record())));
    var moves = new ArrayList<Message.WithRecord>();
    for (Owned shard : busy) {
      owners
          .promote(shard.record(), shard.owner())
          .ifPresentOrElse(moves::add, () -> replaceFollowers(shard).ifPresent(moves::add));
    }
    return moves;
  }

  /** A larger owner replaces them all at once, since each second adds to what it must copy. */
  private Optional<Message.WithRecord> replaceFollowers(Owned shard) {
    ShardMetadata record = shard.record();
    if (!draft.isMovable(record)) {
      return Optional.empty();
    }
    Optional<Message.WithRecord> move = Optional.empty();
    List<Station> followers =
        draft
            .staying(record, shard.owner())
            .filter(from -> isHotFor(from, shard))
            .sorted(
                Comparator.comparing(
                    from -> roomier(record, from).filter(draft::takesMore).isEmpty()))
            .toList();
    for (Station from : followers) {
      boolean isDue = move.isEmpty() || from.size < shard.owner().size;
      Optional<Station> to = isDue ? roomier(record, from) : Optional.empty();
      if (to.isPresent()) {
        move = Optional.of(draft.swap(record, from, to.get()));
      }
    }
    return move;
  }

  /**
   * A node on probation is the last choice, but still one. A small follower falls ever further
   * behind, and the shard would wait for it once another voter failed.
   */
  private Optional<Station> roomier(ShardMetadata record, Station from) {
    int heat = draft.heat(record);
    return draft.stations().stream()
        .filter(to -> isRoomier(to, from, heat) || isSounder(to, from, heat))
        .filter(to -> draft.maySwapAsLastResort(record, from, to))
        .min(
            Comparator.comparing((Station to) -> !draft.takesMore(to))
                .thenComparingDouble(to -> (to.heat + heat) / to.size));
  }

  private static boolean isRoomier(Station to, Station from, int heat) {
    return to.size > from.size && GAIN_MIN * (to.heat + heat) / to.size < from.heat / from.size;
  }

  private boolean isSounder(Station to, Station from, int heat) {
    return from.size > 1
        && to.size >= from.size
        && ailing.contains(from.member.node())
        && draft.takesMore(to)
        && (to.heat + heat) / to.size < GAIN_MIN * from.heat / from.size;
  }

  private boolean isHotFor(Station station, Owned shard) {
    return station.isHotWith(draft.heat(shard.record()));
  }
}
