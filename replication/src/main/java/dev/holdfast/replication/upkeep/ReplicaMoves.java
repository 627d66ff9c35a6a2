package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.upkeep.Draft.Station;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Evens out how many replicas each node holds, for its size. Every move narrows a gap of at least
 * two, so the moves come to an end.
 */
final class ReplicaMoves {
  private static final int ARRIVING_MAX = 4;

  /** Bounds a round's work on the loop, in a cluster of any size. */
  private static final int RECEIVERS_MAX = 32;

  /** A gap below this share of the mean is not worth copying data for. */
  private static final double TOLERANCE = 0.1;

  private final Draft draft;
  private final double mean;
  private final List<Message.Move> moves = new ArrayList<>();

  ReplicaMoves(Draft draft) {
    this.draft = draft;
    mean = draft.stations().stream().mapToDouble(ReplicaMoves::fullness).average().orElse(0);
  }

  List<Message.Move> propose() {
    List<Station> receivers =
        draft.stations().stream()
            .sorted(Comparator.comparingDouble(ReplicaMoves::fullness))
            .limit(RECEIVERS_MAX)
            .toList();
    for (int turn = 0; turn < ARRIVING_MAX; turn++) {
      receivers.stream().filter(to -> to.arriving < ARRIVING_MAX).forEachOrdered(this::fill);
    }
    return moves;
  }

  private void fill(Station to) {
    List<Station> givers =
        draft.stations().stream()
            .filter(from -> isWorthIt(from, to))
            .sorted(Comparator.comparingDouble(from -> -fullness(from)))
            .toList();
    for (Station from : givers) {
      Optional<ShardRecord> choice =
          from.held.stream()
              .filter(record -> fits(record, from, to))
              .min(Comparator.comparingLong(record -> newLinks(record, from, to)));
      if (choice.isPresent()) {
        moves.add(draft.swap(choice.get(), from, to));
        return;
      }
    }
  }

  /** Counts each as it would be afterwards, so that no move is worth undoing. */
  private boolean isWorthIt(Station from, Station to) {
    double gapLeft = (from.seats - 1) / from.size - (to.seats + 1) / to.size;
    return gapLeft >= Math.max(0, TOLERANCE * mean - 2);
  }

  private boolean fits(ShardRecord record, Station from, Station to) {
    return draft.isMovable(record) && draft.weight(record) == 1 && draft.maySwap(record, from, to);
  }

  private long newLinks(ShardRecord record, Station from, Station to) {
    return draft
        .staying(record, from)
        .filter(s -> !to.neighbours.contains(s.member.node()))
        .count();
  }

  private static double fullness(Station station) {
    return station.seats / station.size;
  }
}
