package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.upkeep.Layout.Station;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Evens out how many replicas each node holds. Every move narrows a gap of at least two, so the
 * moves come to an end.
 */
final class ReplicaMoves {
  private static final int ARRIVING_MAX = 4;

  /** Bounds a round's work on the loop, in a cluster of any size. */
  private static final int RECEIVERS_MAX = 32;

  /** A gap below this share of the mean is not worth copying data for. */
  private static final double TOLERANCE = 0.1;

  private final Layout layout;
  private final double mean;
  private final List<Message.Move> moves = new ArrayList<>();

  ReplicaMoves(Layout layout) {
    this.layout = layout;
    mean = layout.stations().stream().mapToInt(station -> station.seats).average().orElse(0);
  }

  List<Message.Move> propose() {
    List<Station> receivers =
        layout.stations().stream()
            .sorted(Comparator.comparingInt(station -> station.seats))
            .limit(RECEIVERS_MAX)
            .toList();
    for (int turn = 0; turn < ARRIVING_MAX; turn++) {
      receivers.stream().filter(to -> to.arriving < ARRIVING_MAX).forEachOrdered(this::fill);
    }
    return moves;
  }

  private void fill(Station to) {
    List<Station> givers =
        layout.stations().stream()
            .filter(from -> from.seats - to.seats >= Math.max(2, TOLERANCE * mean))
            .sorted(Comparator.comparingInt(from -> -from.seats))
            .toList();
    for (Station from : givers) {
      Optional<ShardRecord> choice =
          from.held.stream()
              .filter(record -> fits(record, from, to))
              .min(Comparator.comparingLong(record -> newLinks(record, from, to)));
      if (choice.isPresent()) {
        move(choice.get(), from, to);
        return;
      }
    }
  }

  private boolean fits(ShardRecord record, Station from, Station to) {
    return layout.isMovable(record)
        && layout.weight(record) == 1
        && staying(record, from).noneMatch(to::equals)
        && inZoneOf(to, record, from) <= inZoneOf(from, record, from);
  }

  private long inZoneOf(Station station, ShardRecord record, Station leaving) {
    String zone = station.member.zone();
    return staying(record, leaving).filter(other -> other.member.zone().equals(zone)).count();
  }

  private long newLinks(ShardRecord record, Station from, Station to) {
    return staying(record, from).filter(s -> !to.neighbours.contains(s.member.node())).count();
  }

  private Stream<Station> staying(ShardRecord record, Station leaving) {
    return record.voters().stream().map(layout::stationOf).filter(s -> !s.equals(leaving));
  }

  private void move(ShardRecord record, Station from, Station to) {
    moves.add(
        new Message.Move(record, record.votersWith(to.member.replica(), from.member.replica())));
    layout.markMoving(record);
    staying(record, from).forEach(other -> to.neighbours.add(other.member.node()));
    from.seats--;
    to.seats++;
    to.arriving++;
  }
}
