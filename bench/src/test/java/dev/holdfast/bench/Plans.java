package dev.holdfast.bench;

import dev.holdfast.bench.load.ClientSettings;
import dev.holdfast.bench.load.Refusals;
import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.ShowNames;
import dev.holdfast.bench.record.RunClock;
import java.util.List;
import java.util.Map;

/** Plans for tests. */
public final class Plans {
  private Plans() {}

  public static Plan hot(int rate, int seats, int seconds, Plan.Backend backend) {
    return new Plan(
        "test", 0, seconds, 1, new Plan.Hot(rate, seats, false, 0), Plan.Others.NONE, backend);
  }

  /** The plan that {@code bench sale} makes of these flags. */
  public static Plan sale(String flags) {
    return Main.parse(("sale " + flags).split(" ")).plan(5);
  }

  public static Setup setup(Plan plan) {
    var client = new ClientSettings(0, 0, 0, Refusals.RETRY, List.of(), false, false);
    return new Setup(plan, client, new ShowNames("s"), List.of(), Map.of(), 0, new RunClock(0));
  }

  public static Plan small() {
    return hot(100, 100, 1, Plan.Backend.FULL);
  }
}
