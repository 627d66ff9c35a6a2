package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Buyers who all want the front of the hot show. Of 100 requests, 70 try to hold seats, 15 read a
 * seat, 8 read the counts, 4 read a hold and 3 release one. One card in ten is declined.
 */
final class RushingCrowd implements Crowd {
  private static final int[] GROUP_SIZES = {1, 1, 2, 2, 2, 2, 3, 4, 4, 6};

  private final int seats;
  private final int lane;
  private final SplittableRandom random;

  /** Holds that were granted to good cards and not yet released: at most one for each seat. */
  private final List<Request.Grant> grants = new ArrayList<>();

  RushingCrowd(int seats, int lane, SplittableRandom random) {
    this.seats = seats;
    this.lane = lane;
    this.random = random;
  }

  @Override
  public Request next(long dueMicros) {
    int choice = random.nextInt(100);
    if (choice < 70) {
      int size = GROUP_SIZES[random.nextInt(GROUP_SIZES.length)];
      long buyer = Buyer.of(dueMicros, lane, random.nextInt(10) == 0);
      return new Request.Hold(Plan.HOT_SHOW, buyer, Block.of(wantedSeat(seats - size + 1), size));
    }
    if (choice < 85) return new Request.ReadSeat(Plan.HOT_SHOW, wantedSeat(seats));
    if (choice < 93 || grants.isEmpty()) return new Request.ReadCounts(Plan.HOT_SHOW, seats);
    Collections.swap(grants, random.nextInt(grants.size()), grants.size() - 1);
    if (choice < 97) return new Request.ReadHold(Plan.HOT_SHOW, grants.getLast());
    return new Request.Release(Plan.HOT_SHOW, grants.removeLast());
  }

  @Override
  public void granted(int show, Request.Grant grant) {
    if (!Buyer.isDeclined(grant.buyer())) grants.add(grant);
  }

  /** Half of all buyers go for the first quarter of the seats. */
  private int wantedSeat(int bound) {
    double draw = random.nextDouble();
    return (int) (draw * draw * bound);
  }
}
