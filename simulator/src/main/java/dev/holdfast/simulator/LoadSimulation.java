package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.BACKLOG_DRAINS;
import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.core.Promise;
import dev.holdfast.simulator.core.Time;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Sale;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Costs;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;

/**
 * One seed of {@code simulate --load}, which looks for metastable failures. Work costs processor
 * time, and buyers keep one show about half busy. After each fault, the backlog that it has left
 * must drain while they go on coming.
 *
 * <p>The settings are those of production, since the rules of overload depend on them. The costs
 * are some fifty times the real ones, so that a few hundred buyers a second are a heavy load.
 */
final class LoadSimulation {
  private static final int SEATS = 200_000;

  /** For a takeover, and for the longest back-off of a buyer or a call. */
  private static final long GRACE = seconds(12);

  /** The show is calm once, for this long, no buyer has waited for more than the next constant. */
  private static final long CALM = seconds(2);

  private static final long CALM_WAIT_MAX = millis(250);
  private static final long POLL = millis(50);

  private enum Trouble {
    KILLED_OWNER,
    PAUSED_OWNER,
    PAUSED_FOLLOWER,
    PAUSED_MAJORITY,
    PROVIDER_OUTAGE,
    SURGE,
    SLOW_NETWORK,
    LOSSY_NETWORK,
    SLOW_DISK,
    STARVED_CPU
  }

  private final Dice dice;
  private final World world;
  private final BoxOffice office;
  private final Sale sale;

  /** The holds a second that would fill the workers' core, each with its payment's answer. */
  private final double capacity;

  private final double rate;

  private LoadSimulation(long seed, Options options) {
    dice = new Dice(seed);
    Layout layout = Layout.ordinary(1).withShape(dice.between(3, 5), 3, dice.between(1, 3));
    long turnNanos = dice.between(micros(500), micros(1500));
    var costs =
        new Costs(
            turnNanos / dice.between(15, 40),
            turnNanos / 20_000,
            turnNanos,
            turnNanos / dice.between(4, 10));
    capacity = seconds(1) / (2.0 * costs.turnNanos() + 2 * costs.readNanos());
    rate = capacity * dice.between(30, 60) / 100;
    world = new World(layout, dice.fork(), options);
    world.cluster.setCosts(costs);
    world.story.tell(
        "seed " + seed, () -> costs + ", " + (int) rate + " buyers a second, " + layout);
    office = world.addShow("show", SEATS, 0, 3_600_000);
    sale = new Sale(office, world.internet, dice.fork());
  }

  static Simulation.Outcome run(long seed, Options options) {
    var simulation = new LoadSimulation(seed, options);
    World world = simulation.world;
    return Simulation.Outcome.of(seed, world.story, world.scheduler, simulation::play);
  }

  private void play() {
    var reckoning = new Reckoning(world);
    world.cluster.machines().forEach(Machine::start);
    reckoning.answer(office.create(() -> {}));
    reckoning.awaitFullStrength();
    sale.setRate(rate);
    demandCalm("the start");
    for (int left = dice.between(1, 2); left > 0; left--) {
      List<Trouble> troubles =
          dice.shuffled(List.of(Trouble.values())).subList(0, dice.chance(0.3) ? 2 : 1);
      var mends = new ArrayList<Runnable>();
      for (Trouble trouble : troubles) {
        world.story.count(Moment.FAULT);
        world.story.tell("load", trouble::toString);
        mends.add(inflict(trouble));
        world.scheduler.runFor(dice.between(millis(500), seconds(6)));
      }
      mends.forEach(Runnable::run);
      demandCalm(troubles.toString());
    }
    sale.close();
    reckoning.await(Promise.PROGRESS, () -> sale.waiting() == 0, () -> "buyers are still waiting");
    reckoning.audit();
  }

  /** Allows twice the time in which the spare capacity could work the backlog off. */
  private void demandCalm(String after) {
    long began = world.scheduler.now();
    long backlog = sale.waiting() + pendingCalls();
    long deadline = began + GRACE + seconds(2) * backlog / (long) (capacity - rate);
    for (long calmSince = began; world.scheduler.now() - calmSince < CALM; ) {
      world.scheduler.runFor(POLL);
      if (sale.longestWaitNanos() > CALM_WAIT_MAX || pendingCalls() > rate) {
        calmSince = world.scheduler.now();
        BACKLOG_DRAINS.check(
            calmSince < deadline,
            () ->
                "%s after %s, a backlog of %d has become %d buyers and %d calls, at %.0f%% of capacity"
                    .formatted(
                        Time.describe(deadline - began),
                        after,
                        backlog,
                        sale.waiting(),
                        pendingCalls(),
                        100 * rate / capacity));
      }
    }
    world.story.tell("load", () -> "a backlog of " + backlog + " has drained");
  }

  /** Returns what ends it. */
  private Runnable inflict(Trouble trouble) {
    Cluster cluster = world.cluster;
    ShardRecord record = cluster.coordinator().record(cluster.shardOf(office.show().address()));
    Machine owner = cluster.claimantOf(record.shard()).orElseThrow();
    List<Machine> followers =
        record.electors().stream().map(cluster::machine).filter(it -> it != owner).toList();
    return switch (trouble) {
      case KILLED_OWNER -> {
        owner.kill();
        yield owner::start;
      }
      case PAUSED_OWNER -> owner.pause();
      case PAUSED_FOLLOWER -> dice.pick(followers).pause();
      case PAUSED_MAJORITY -> {
        List<Runnable> wakes = followers.stream().map(Machine::pause).toList();
        yield () -> wakes.forEach(Runnable::run);
      }
      case PROVIDER_OUTAGE -> {
        world.provider.setFailureRate(2);
        yield () -> world.provider.setFailureRate(0);
      }
      case SURGE -> {
        sale.setRate(capacity * dice.between(12, 30) / 10);
        yield () -> sale.setRate(rate);
      }
      case SLOW_NETWORK -> impair(owner, dice.scaled(millis(10), millis(300)), 0);
      case LOSSY_NETWORK -> impair(owner, 0, dice.between(1, 20) / 100.0);
      case SLOW_DISK -> {
        owner.drive().slowDown(dice.between(30, 500));
        yield () -> owner.drive().slowDown(1);
      }
      case STARVED_CPU -> {
        owner.shareCores(dice.between(3, 20));
        yield () -> owner.shareCores(1);
      }
    };
  }

  private Runnable impair(Machine machine, long delayNanos, double packetLoss) {
    world.cluster.network().impair(machine.id(), delayNanos, packetLoss);
    return () -> world.cluster.network().impair(machine.id(), 0, 0);
  }

  private long pendingCalls() {
    return world.cluster.machines().stream()
        .flatMap(machine -> machine.node().stream())
        .mapToLong(node -> node.stats().pendingCalls())
        .sum();
  }
}
