package dev.holdfast.bench.plan;

/**
 * Shows that all go on sale in the same second, in place of the date that was. They share their
 * buyers and watchers by Zipf's law. On average each has half of the sale's rate, and none has more
 * than all of it.
 *
 * @param atSecond counted from the sale's opening
 */
public record Tour(int shows, int atSecond) {
  public static final Tour NONE = new Tour(0, 0);

  public boolean exists() {
    return shows > 0;
  }

  /** Its rate, as a multiple of the sale's. */
  public double factor() {
    return exists() ? shows / 2.0 : 1;
  }

  /** Each show's share, the busiest first. What is over the limit goes to the later ones. */
  double[] shares() {
    double[] shares = new double[shows];
    double weightLeft = 0;
    for (int rank = 1; rank <= shows; rank++) weightLeft += 1.0 / rank;
    double left = 1;
    for (int rank = 1; rank <= shows; rank++) {
      shares[rank - 1] = Math.min(1 / factor(), left / rank / weightLeft);
      left -= shares[rank - 1];
      weightLeft -= 1.0 / rank;
    }
    return shares;
  }
}
