package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Venue;
import java.util.SplittableRandom;

/** People who only look: nine in ten at the counts, and the tenth at any one seat of the show. */
record Onlookers(Venue venue, SplittableRandom random) implements Crowd {
  @Override
  public Request next(long dueMicros) {
    int show = venue.dates().showAt(dueMicros, dueMicros);
    int seats = venue.plan().hot().seats();
    return random.nextInt(10) == 0
        ? new Request.ReadSeat(show, random.nextInt(seats))
        : new Request.ReadCounts(show, seats);
  }
}
