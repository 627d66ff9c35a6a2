package dev.holdfast.simulator.check;

import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Sets the machines' wall clocks, and remembers how wrong they were: a timer goes by them. */
public final class Clocks {
  private record Errors(long since, long leastMillis, long mostMillis) {}

  private final Cluster cluster;
  private final List<Errors> history = new ArrayList<>(List.of(new Errors(0, 0, 0)));

  public Clocks(Cluster cluster) {
    this.cluster = cluster;
  }

  public void set(Machine machine, long errorMillis) {
    machine.setClockError(errorMillis);
    LongSummaryStatistics errors =
        cluster.machines().stream().mapToLong(Machine::clockErrorMillis).summaryStatistics();
    history.add(new Errors(cluster.scheduler().now(), errors.getMin(), errors.getMax()));
  }

  /** Sets every clock to the fastest there has been, so that no timer is left far in the future. */
  public void agree() {
    long fastest = history.stream().mapToLong(Errors::mostMillis).max().orElseThrow();
    cluster.machines().forEach(machine -> set(machine, fastest));
  }

  /** The most by which two readings of any clocks, from {@code time} on, can overstate a span. */
  public long spreadMillisSince(long time) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (Errors errors : history.reversed()) {
      least = Math.min(least, errors.leastMillis());
      most = Math.max(most, errors.mostMillis());
      if (errors.since() < time) {
        break;
      }
    }
    return most - least;
  }
}
