package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.PROGRESS;
import static dev.holdfast.simulator.core.Promise.SOCKETS;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.simulator.HallVisits.Visit;
import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.check.Oracle;
import dev.holdfast.simulator.check.Rest;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.faults.Storm;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** One seed in which a busy {@link Hall} goes through the usual storm, on narrow links. */
final class HallSimulation {
  /** No fault excuses a close before it has lasted so long. */
  private static final long PATIENCE = seconds(10);

  private final Scheduler scheduler = new Scheduler();
  private final Dice dice;
  private final Story story;
  private final Cluster cluster;
  private final HallVisits visits;

  private HallSimulation(long seed, Options options) {
    dice = new Dice(seed);
    story = new Story(scheduler, options.trace(), options.frames());
    Layout layout = Layout.draw(dice.fork());
    story.tell("seed " + seed, layout::toString);
    cluster = new Cluster(layout, scheduler, dice.fork(), story, HallVisits.HALLS, (_, _) -> {});
    cluster.admit(new Oracle(cluster));
    visits = new HallVisits(cluster);
  }

  static Simulation.Outcome run(long seed, Options options) {
    var simulation = new HallSimulation(seed, options);
    return Simulation.Outcome.of(seed, simulation.story, simulation.scheduler, simulation::play);
  }

  private void play() {
    for (Machine from : cluster.machines()) {
      from.start();
      for (Machine to : cluster.machines()) {
        cluster.network().throttle(from.id(), to.id(), dice.scaled(100_000, 5_000_000));
      }
    }
    await(cluster::isAtFullStrength, "the cluster is not whole");
    var clocks = new Clocks(cluster);
    var provider = new Provider(scheduler, dice.fork(), story, Map.of());
    var storm = new Storm(cluster, provider, clocks, dice.fork());
    talkFor(seconds(1));
    storm.begin();
    long stormNanos = dice.between(seconds(4), seconds(8));
    talkFor(stormNanos);
    storm.end();
    clocks.agree();
    scheduler.runFor(PATIENCE - stormNanos - seconds(1));
    for (Visit visit : visits.all) {
      SOCKETS.check(visit.guest.closeCode == 0, () -> visit.name + " got " + visit.guest.closeCode);
    }
    await(cluster::isAtFullStrength, "the cluster is not whole");
    judge();
    Rest.await(cluster);
  }

  private void talkFor(long nanos) {
    long end = scheduler.now() + nanos;
    while (scheduler.now() < end) {
      if (dice.chance(visits.open().size() < 3 ? 0.3 : 0.02)) {
        dice.pick(cluster.machines()).node().ifPresent(visits::join);
      } else if (dice.chance(0.02)) {
        fillALink();
      } else if (!visits.open().isEmpty()) {
        dice.pick(visits.open()).post((int) dice.scaled(1, 50_000));
      }
      scheduler.runFor(dice.scaled(millis(1), millis(100)));
    }
  }

  private void fillALink() {
    var from = dice.pick(cluster.machines()).id();
    var to = dice.pick(cluster.machines()).id();
    cluster.network().setFull(from, to, true);
    scheduler.after(
        dice.scaled(millis(10), seconds(3)), () -> cluster.network().setFull(from, to, false));
  }

  private void judge() {
    await(
        () -> visits.open().stream().allMatch(Visit::hasHeardItself),
        "a guest has not heard itself");
    Visit last = visits.join(cluster.candidateOf(0).flatMap(Machine::node).orElseThrow());
    await(last::isOpen, "the last guest is not let in");
    var survivors = visits.open();
    last.post(0);
    await(visits::haveHeardTheLast, "a guest has not heard the last");
    SOCKETS.check(visits.open().containsAll(survivors), () -> "a socket was closed in the calm");
    visits.judgeOrder();
    visits.judgeSurvivors();
    visits.judgeCloses(2 * PATIENCE);
  }

  private void await(BooleanSupplier done, String otherwise) {
    long deadline = scheduler.now() + seconds(120);
    while (!done.getAsBoolean()) {
      PROGRESS.check(scheduler.now() < deadline, () -> otherwise + cluster.describe());
      scheduler.runFor(millis(100));
    }
  }
}
