package dev.holdfast.runtime.object.containment;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.StoppedObject;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Watches all the turns that one node is running. For the loop only. */
public final class Supervision {
  final Limits limits;
  final Trials trials = new Trials();
  private final OverdueTurns overdue;

  /**
   * Those whose objects had a worker, or were waiting for one, at some time since the last tick.
   */
  private final Queue<Supervisor> busy = new ConcurrentLinkedQueue<>();

  /** Makes the supervision of a node that runs nothing yet. */
  public Supervision(Limits limits) {
    this.limits = limits;
    overdue = new OverdueTurns(limits);
  }

  /** Looks for turns that are slow or stuck. Call it at every tick. */
  public void inspect(long nowNanos, boolean workersSpin) {
    busy.removeIf(supervisor -> !supervisor.inspect(nowNanos));
    trials.advance(nowNanos);
    overdue.review(busy, workersSpin, nowNanos);
  }

  /** Returns whether there is anything to {@link #inspect}. */
  public boolean hasWork() {
    return !busy.isEmpty();
  }

  /** Returns the objects whose present turn has lasted for longer than {@code nanos}. */
  public Stream<StoppedObject> stuckFor(long nanos) {
    return busy.stream().flatMap(it -> it.stuckFor(nanos).stream());
  }

  /** Any thread may call it. */
  void add(Supervisor supervisor) {
    busy.add(supervisor);
  }
}
