package dev.holdfast.bench.audit;

import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.wire.SeatMap;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plays a history forward, checking that no seat is held twice and that each sighting was true. */
final class Replay {
  private final History history;
  private final Complaints wrong;
  private final SeatMap map;
  private final @Nullable ListedHold[] occupants;
  private int version;

  private Replay(History history, Complaints wrong) {
    this.history = history;
    this.wrong = wrong;
    this.map = new SeatMap(history.seats());
    this.occupants = new ListedHold[history.seats()];
  }

  static void check(History history, List<Fact.Sighting> sightings, Complaints wrong) {
    var replay = new Replay(history, wrong);
    sightings.sort(Comparator.comparingLong(Fact.Sighting::version));
    for (var sighting : sightings) {
      replay.advanceTo(sighting.version());
      if (sighting.version() != replay.version) {
        wrong.accept(Check.UNTRUE_READ, sighting + " is of a version that the show does not have");
      } else {
        replay.check(sighting);
      }
    }
    replay.advanceTo(history.lastVersion());
  }

  private void advanceTo(long target) {
    while (version < Math.min(target, history.lastVersion())) {
      var hold = history.at(++version);
      if (hold == null) continue; // The history has reported its gaps.
      int state =
          version == hold.heldAt
              ? SeatMap.HELD
              : version == hold.paidAt ? SeatMap.SOLD : SeatMap.FREE;
      for (int seat = Block.first(hold.seats); seat < Block.end(hold.seats); seat++) {
        if (state == SeatMap.HELD && occupants[seat] != null) {
          wrong.accept(
              Check.SEAT_GRANTED_TWICE,
              "seat " + seat + " was granted twice: to " + occupants[seat] + " and to " + hold);
        }
        occupants[seat] = state == SeatMap.FREE ? null : hold;
        map.set(seat, state);
      }
    }
  }

  private void check(Fact.Sighting sighting) {
    switch (sighting) {
      case Fact.Taken(long _, long seats) -> {
        for (int seat = Block.first(seats); seat < Block.end(seats); seat++) {
          if (map.get(seat) != SeatMap.FREE) return;
        }
        wrong.accept(
            Check.UNTRUE_READ,
            Block.describe(seats) + " were free at version " + version + ", but said to be taken");
      }
      case Fact.SeatRead read -> {
        var occupant = occupants[(int) read.seat()];
        if (read.state() != map.get((int) read.seat())
            || read.hold() != (occupant == null ? 0 : occupant.id)) {
          wrong.accept(Check.UNTRUE_READ, read + " does not fit the seat's hold then: " + occupant);
        }
      }
      case Fact.CountsRead read -> {
        var truth =
            new Fact.CountsRead(
                version, map.count(SeatMap.FREE), map.count(SeatMap.HELD), map.count(SeatMap.SOLD));
        if (!read.equals(truth))
          wrong.accept(Check.UNTRUE_READ, read + " should have been " + truth);
      }
      case Fact.MapSeen seen -> {
        if (seen.digest() != map.digest())
          wrong.accept(Check.WATCHER, "a watcher's map was not the show's at version " + version);
      }
    }
  }
}
