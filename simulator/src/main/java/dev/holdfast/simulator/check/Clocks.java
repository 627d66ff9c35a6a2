package dev.holdfast.simulator.check;

import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Sets the machines' wall clocks, and remembers how wrong they were: a timer goes by them. */
public final class Clocks {
  private record Jump(Machine machine, long time, long fromErrorMillis) {}

  private final Cluster cluster;
  private final List<Jump> jumps = new ArrayList<>();

  public Clocks(Cluster cluster) {
    this.cluster = cluster;
  }

  public void set(Machine machine, long errorMillis) {
    jumps.add(new Jump(machine, cluster.scheduler().now(), machine.clockErrorMillis()));
    machine.setClockError(errorMillis);
  }

  /** Sets every clock to the fastest there has been, so that no timer is left far in the future. */
  public void agree() {
    long fastest = errorsMillis(_ -> true, 0, Long.MAX_VALUE).getMax();
    cluster.machines().forEach(machine -> set(machine, fastest));
  }

  /** The most by which two readings of any clocks, from {@code time} on, can overstate a span. */
  public long spreadMillisSince(long time) {
    LongSummaryStatistics errors = errorsMillis(_ -> true, time, Long.MAX_VALUE);
    return errors.getMax() - errors.getMin();
  }

  /** Every error that a machine's clock has had. */
  public LongStream errorsOf(Machine machine) {
    return LongStream.concat(
        jumps.stream().filter(it -> it.machine() == machine).mapToLong(Jump::fromErrorMillis),
        LongStream.of(machine.clockErrorMillis()));
  }

  /** Every error that the clocks of some machines had between two times. */
  public LongSummaryStatistics errorsMillis(Predicate<Machine> which, long from, long to) {
    var errors = new LongSummaryStatistics();
    for (Machine machine : cluster.machines().stream().filter(which).toList()) {
      long since = 0;
      for (Jump jump : jumps) {
        if (jump.machine() == machine) {
          if (since <= to && from <= jump.time()) {
            errors.accept(jump.fromErrorMillis());
          }
          since = jump.time();
        }
      }
      if (since <= to) {
        errors.accept(machine.clockErrorMillis());
      }
    }
    return errors;
  }
}
