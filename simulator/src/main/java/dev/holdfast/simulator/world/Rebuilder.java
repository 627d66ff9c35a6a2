package dev.holdfast.simulator.world;

import static dev.holdfast.simulator.core.Time.millis;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.rebuild.DiskReport;
import dev.holdfast.replication.rebuild.Rebuild;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Moment;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * One run of {@code holdfast rebuild-coordinator}, a step at a time. The decisions are those of the
 * production {@link Rebuild}. A run that is cut short is one that takes no more steps.
 */
public final class Rebuilder {
  private final Cluster cluster;
  private final Predicate<Machine> declaredLost;
  private final Map<NodeId, DiskReport> reports = new TreeMap<>();
  private final Set<NodeId> found = new TreeSet<>();
  private Generation asked = Generation.FIRST;

  public Rebuilder(Cluster cluster, Predicate<Machine> declaredLost) {
    this.cluster = cluster;
    this.declaredLost = declaredLost;
  }

  /**
   * Follows the runbook until the coordinator is back: restarts the nodes, and runs the command
   * again whenever it is cut short. The machines that are destroyed are declared lost, and the
   * others are vouched for. Then it accepts the loss of the disks that the rebuild missed.
   */
  public static void persist(Cluster cluster, Dice dice) {
    new Rebuilder(cluster, Machine::isDestroyed).stepLater(dice);
  }

  /** The operator says that this node is back with its latest disk. */
  public void vouchFor(Machine machine) {
    found.add(machine.id());
  }

  /** Takes the report of a node that is waiting for a coordinator. */
  public void hear(Machine machine) {
    if (!reports.containsKey(machine.id()) && cluster.coordinator().canBeReachedBy(machine.id())) {
      machine.report(asked).ifPresent(report -> reports.put(machine.id(), report));
    }
  }

  public Optional<String> obstacle() {
    return plan().obstacle();
  }

  /** If the reports are enough, asks for promises, or writes the records once it has them. */
  public void advance() {
    Rebuild plan = plan();
    if (plan.obstacle().isPresent()) {
      return;
    }
    NodeId first = plan.members().getFirst().node();
    if (plan.isPromised(asked)) {
      cluster.coordinator().refill(asked, plan.members(), plan.records(asked));
      cluster.story.reach(Moment.COORDINATOR_REBUILT, first, asked::toString);
    } else {
      asked = plan.nextGeneration(cluster.newToken());
      reports.clear();
      cluster.story.reach(Moment.PROMISES_ASKED, first, asked::toString);
    }
  }

  private void stepLater(Dice dice) {
    cluster.scheduler.after(dice.scaled(millis(1), millis(60)), () -> step(dice));
  }

  private void step(Dice dice) {
    for (Machine machine : cluster.machines()) {
      if (dice.chance(0.5)) {
        hear(machine);
      } else if (machine.hasJoined()) {
        machine.kill();
        machine.start();
      }
    }
    found.clear();
    found.addAll(reports.keySet());
    advance();
    if (!cluster.coordinator().isLost()) {
      new LossAcceptor(cluster).persist();
      return;
    }
    if (dice.chance(0.05)) {
      cluster.story.tell("operator", () -> "runs the rebuild again");
      persist(cluster, dice);
    } else {
      stepLater(dice);
    }
  }

  /** The operator names only nodes that the command has said that it is waiting for. */
  private Rebuild plan() {
    var lost = new TreeSet<NodeId>();
    planWithout(Set.of()).members().stream()
        .map(Member::node)
        .filter(node -> !reports.containsKey(node) && declaredLost.test(cluster.machine(node)))
        .forEach(lost::add);
    return planWithout(lost);
  }

  private Rebuild planWithout(Set<NodeId> lost) {
    return new Rebuild(
        cluster.layout.shards(), cluster.layout.replicas(), reports.values(), lost, found);
  }
}
