package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Mix;
import dev.holdfast.bench.plan.Venue;
import java.util.SplittableRandom;

/** The buyers of one date, who hold, lose, read and release in the shares that its mix gives. */
final class DateCrowd implements Crowd {
  /** Losers want the seats of one of so many latest buyers, so some of them really race. */
  private static final int RIVALS = 256;

  /** Reads and releases are of so many latest grants: at the full rate, about a second's worth. */
  private static final int GRANTS = 8192;

  private final Venue venue;
  private final Mix mix;
  private final int lane;
  private final SplittableRandom random;
  private final int show;
  private final int[] partiesBySize = new int[Block.SEATS_MAX + 1];
  private final Recent<Long> wantedSeats = new Recent<>(RIVALS);
  private final Recent<Request.Grant> grants = new Recent<>(GRANTS);

  DateCrowd(Venue venue, Mix mix, int show, int lane, SplittableRandom random) {
    this.show = show;
    this.venue = venue;
    this.mix = mix;
    this.lane = lane;
    this.random = random;
  }

  @Override
  public Request next(long dueMicros) {
    double choice = random.nextDouble() * mix.showRequests();
    if (choice < 1) return newParty(dueMicros);
    if (choice < 1 + mix.losers()) return wantedSeats.isEmpty() ? read() : loser(dueMicros);
    if (choice < 1 + mix.losers() + mix.releases() && !grants.isEmpty()) {
      return new Request.Release(show, grants.take(random));
    }
    return read();
  }

  @Override
  public void granted(int ofShow, Request.Grant grant) {
    grants.add(grant);
  }

  private Request newParty(long dueMicros) {
    int size = mix.parties().draw(random);
    long seats = venue.dates().block(size, lane, partiesBySize[size]++);
    double card = random.nextDouble();
    if (card < mix.declined()) return hold(Buyer.of(dueMicros, lane, true), seats);
    if (card < mix.declined() + mix.abandoned())
      return hold(Buyer.abandoning(dueMicros, lane), seats);
    wantedSeats.add(seats);
    return hold(Buyer.of(dueMicros, lane, false), seats);
  }

  /** Whichever of the two rivals comes first, one of them is granted and one is not. */
  private Request loser(long dueMicros) {
    return hold(Buyer.of(dueMicros, lane, false), wantedSeats.draw(random));
  }

  private Request hold(long buyer, long seats) {
    return new Request.Hold(
        show,
        buyer,
        seats,
        venue.accounts().of(show, buyer),
        random.nextDouble() < mix.doubleClicks());
  }

  /** Seats, holds and counts are read equally often. Half of the seats read are in demand now. */
  private Request read() {
    int seats = venue.plan().hot().seats();
    int kind = random.nextInt(6);
    if (kind < 2 && !grants.isEmpty()) return new Request.ReadHold(show, grants.draw(random));
    if (kind == 2 && !wantedSeats.isEmpty())
      return new Request.ReadSeat(show, Block.first(wantedSeats.draw(random)));
    if (kind == 3) return new Request.ReadSeat(show, random.nextInt(seats));
    return new Request.ReadCounts(show, seats);
  }
}
