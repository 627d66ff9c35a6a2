package dev.holdfast.runtime.work.call;

/**
 * A7: what an answer costs, in time or in attempts, and how much of that is its service's own. At a
 * service that is full, it grows with the load. So a cost that stays the same while the load
 * doubles or halves is the service's own, however high it is.
 */
final class Cost {
  /** Costs are the same within this factor. */
  private static final double SAME = 1.2;

  // Moving averages.
  private double usual;
  private double load;

  private double best;
  private double own;

  // A cost that has lasted, and the least and the most load meanwhile.
  private double steady;
  private double leastLoad;
  private double mostLoad;

  Cost(double assumed) {
    add(assumed, 0, 0, 1);
  }

  double usual() {
    return usual;
  }

  /** Returns the lowest that the usual cost has been. */
  double best() {
    return best;
  }

  double pace() {
    return load / usual;
  }

  double own() {
    return own;
  }

  /** A weight of 1 begins afresh. */
  void add(double cost, double atLoad, double pace, double weight) {
    usual += (cost - usual) * weight;
    load += (atLoad - load) * weight;
    best = weight == 1 ? usual : Math.min(best, usual);
    if (weight == 1 || usual > SAME * steady || SAME * usual < steady) {
      steady = usual;
      leastLoad = load;
      mostLoad = load;
    }
    leastLoad = Math.min(leastLoad, load);
    mostLoad = Math.max(mostLoad, load);
    if (mostLoad - leastLoad > 1 + Math.max(leastLoad, pace * usual / 2)) {
      own = usual;
    } else if (weight == 1 || usual > SAME * own) {
      own = best;
    }
    own = Math.min(own, usual);
  }
}
