package dev.holdfast.bench.plan;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Ranks from 1, where rank r has a share in proportion to 1 / r^exponent. */
public final class Zipf {
  private final double[] cumulative;

  public Zipf(int ranks, double exponent) {
    cumulative = new double[ranks + 1];
    for (int rank = 1; rank <= ranks; rank++) {
      cumulative[rank] = cumulative[rank - 1] + Math.pow(rank, -exponent);
    }
  }

  public double share(int rank) {
    return (cumulative[rank] - cumulative[rank - 1]) / total();
  }

  public int draw(SplittableRandom random) {
    return rankAt(random.nextDouble());
  }

  /** The rank at which the shares add up to {@code fraction}. */
  int rankAt(double fraction) {
    int found = Arrays.binarySearch(cumulative, fraction * total());
    return Math.max(1, found >= 0 ? found : -found - 1);
  }

  private double total() {
    return cumulative[cumulative.length - 1];
  }
}
