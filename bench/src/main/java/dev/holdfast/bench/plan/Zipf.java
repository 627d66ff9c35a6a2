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
    int found = Arrays.binarySearch(cumulative, random.nextDouble() * total());
    return Math.max(1, found >= 0 ? found : -found - 1);
  }

  private double total() {
    return cumulative[cumulative.length - 1];
  }
}
