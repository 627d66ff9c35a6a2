package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.PROGRESS;
import static dev.holdfast.simulator.core.Promise.SERVICE_GOES_ON;
import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Crowd;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Watcher;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.Machine;
import java.util.List;

/**
 * Faults that are promised not to stop service. In a storm, any silence can be blamed on some other
 * fault. So one of these strikes a sound cluster alone, and answers are demanded while it lasts.
 */
final class Trials {
  private static final long TIMEOUT = seconds(5);
  private static final long RETRY = millis(250);

  /** Short, because a seed with tiny bounds may rightly refuse most requests. */
  private static final long RETRY_AFTER_REFUSAL = millis(25);

  private final World world;
  private final Cluster cluster;
  private final Dice dice;
  private final Reckoning reckoning;

  Trials(World world, Dice dice) {
    this.world = world;
    this.cluster = world.cluster;
    this.dice = dice;
    reckoning = new Reckoning(world);
  }

  void run(Crowd crowd) {
    awaitSoundCluster();
    if (dice.chance(0.5)) {
      coordinatorDiesAmidHandovers(crowd);
    } else {
      oneNodeLosesAnOwner(crowd);
    }
    crowd.leave();
    reckoning.awaitServed(crowd);
  }

  /** A flush that began on a slow disk can outlast the storm, and would be a second fault. */
  void awaitSoundCluster() {
    reckoning.await(
        PROGRESS,
        () -> cluster.machines().stream().noneMatch(machine -> machine.drive().hasSlowedJob()),
        () -> "a disk is still slow");
    reckoning.awaitFullStrength();
  }

  /** Each node loses it at another moment, so that some hear of a claim and others do not. */
  private void coordinatorDiesAmidHandovers(Crowd crowd) {
    letIn(crowd);
    world.story.tell("trial", () -> "the coordinator dies amid handovers");
    for (ShardMetadata record : cluster.coordinator().records()) {
      NodeId successor = dice.pick(record.electors());
      cluster
          .candidateOf(record.shard())
          .flatMap(Machine::node)
          .ifPresent(
              owner -> owner.post(node -> node.replicator().handOver(record.shard(), successor)));
    }
    world.scheduler.runFor(dice.between(0, millis(6) + 4 * cluster.layout().latencyNanos()));
    for (Machine machine : dice.shuffled(cluster.machines())) {
      cluster.coordinator().cutOff(machine.id());
      world.scheduler.runFor(dice.scaled(micros(1), millis(2)));
    }
    world.scheduler.runFor(dice.between(0, seconds(1)));
    demandAnswers(dice.pick(running()), "with the coordinator down");
    cluster.machines().forEach(machine -> cluster.coordinator().reconnect(machine.id()));
  }

  /** All other links are sound, so the owner's voters have no reason to replace it. */
  private void oneNodeLosesAnOwner(Crowd crowd) {
    BoxOffice office = world.offices.getFirst();
    Machine owner = cluster.candidateOf(cluster.shardOf(office.show().address())).orElseThrow();
    Machine stranger = dice.pick(running().stream().filter(other -> other != owner).toList());
    // Watchers join before the crowd and after it, as an overload may rightly turn them away.
    Watcher watcher = world.addWatcher(office, stranger).insistOn(stranger);
    demandNewest(watcher, office, "a watcher on " + stranger + " has no map");
    letIn(crowd);
    world.story.tell("trial", () -> "the link between " + stranger + " and " + owner + " fails");
    Cut how = dice.pick(List.of(Cut.values()));
    int directions = dice.between(1, 3);
    if ((directions & 1) != 0) {
      cluster.network().cut(stranger.id(), owner.id(), how);
    }
    if ((directions & 2) != 0) {
      cluster.network().cut(owner.id(), stranger.id(), how);
    }
    String when = "without its link to " + owner;
    demandAnswers(stranger, when);
    demandNewest(watcher, office, "a watcher on " + stranger + " is stuck, " + when);
    crowd.leave();
    reckoning.awaitServed(crowd);
    Watcher latecomer = world.addWatcher(office, stranger).insistOn(stranger);
    demandNewest(latecomer, office, "no watcher can join on " + stranger + ", " + when);
    cluster.network().healAll();
  }

  private void demandNewest(Watcher watcher, BoxOffice office, String complaint) {
    long newest = office.show().newest();
    SERVICE_GOES_ON.check(
        world.scheduler.runUntil(() -> watcher.version() >= newest, TIMEOUT), () -> complaint);
  }

  private void letIn(Crowd crowd) {
    crowd.comeBack();
    world.scheduler.runFor(dice.between(0, millis(100)));
  }

  private void demandAnswers(Machine through, String when) {
    for (BoxOffice office : world.offices) {
      Errand read = office.readCounts();
      long deadline = world.scheduler.now() + TIMEOUT;
      while (read.outcome().isEmpty()) {
        SERVICE_GOES_ON.check(
            world.scheduler.now() < deadline,
            () -> through + " has no answer to " + read + ", " + when + cluster.describe());
        read.sendTo(through);
        world.scheduler.runUntil(() -> read.outcome().isPresent(), RETRY_AFTER_REFUSAL);
        if (read.latest().filter(answer -> answer.status() == 429).isEmpty()) {
          world.scheduler.runUntil(() -> read.outcome().isPresent(), RETRY - RETRY_AFTER_REFUSAL);
        }
      }
    }
  }

  private List<Machine> running() {
    return cluster.machines().stream().filter(machine -> machine.node().isPresent()).toList();
  }
}
