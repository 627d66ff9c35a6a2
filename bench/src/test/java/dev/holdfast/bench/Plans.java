package dev.holdfast.bench;

import dev.holdfast.bench.plan.Plan;

/** Plans for tests. */
public final class Plans {
  private Plans() {}

  public static Plan hot(int rate, int seats, int seconds, Plan.Backend backend) {
    return new Plan(
        "test", 0, seconds, 1, new Plan.Hot(rate, seats, false, 0), Plan.Others.NONE, backend);
  }

  public static Plan small() {
    return hot(100, 100, 1, Plan.Backend.FULL);
  }
}
