package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.PROGRESS;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.simulator.check.Rest;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Promise;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.faults.Deploys;
import dev.holdfast.simulator.faults.Fault;
import dev.holdfast.simulator.faults.Shortages;
import dev.holdfast.simulator.faults.Storm;
import dev.holdfast.simulator.faults.Thefts;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Crowd;
import dev.holdfast.simulator.users.Guest;
import dev.holdfast.simulator.users.Onlookers;
import dev.holdfast.simulator.users.Watcher;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One seed: a cluster is drawn and started, sells seats through a storm, and is then audited. */
final class Simulation {
  /** The longest that a request or a frame can still be on its way after a storm. */
  private static final long STRAGGLERS = seconds(3);

  /** How a seed went. */
  record Outcome(long seed, Story story, long nanos, long steps, Promise.@Nullable Broken failure) {
    /** Plays a seed to its end, or until a promise is broken. */
    static Outcome of(long seed, Story story, Scheduler scheduler, Runnable play) {
      Promise.Broken failure = null;
      try {
        play.run();
      } catch (Promise.Broken broken) {
        failure = broken;
      } catch (RuntimeException | Error thrown) {
        failure = Promise.NODES_STAY_SOUND.broken(thrown.toString(), thrown);
      }
      return new Outcome(seed, story, scheduler.now(), scheduler.stepsTaken(), failure);
    }
  }

  private final Dice dice;
  private final World world;
  private final Reckoning reckoning;
  private final boolean hasOnlookers;
  private final Optional<Deploys> deploys;
  private final Optional<Thefts> thefts;
  private final Optional<Shortages> shortages;
  private final List<BoxOffice> onSale = new ArrayList<>();
  private Optional<List<Fault>> onlyFaults = Optional.empty();

  private Simulation(long seed, Options options, boolean isShortOfDisk) {
    dice = new Dice(seed);
    Dice shaping = dice.fork();
    Layout layout = Layout.draw(shaping).drawSharing(shaping);
    world = new World(layout, dice.fork(), options, seed % 4 == 0);
    world.story.tell("seed " + seed, layout::toString);
    reckoning = new Reckoning(world);
    hasOnlookers = seed % 3 == 1;
    deploys =
        seed % 5 == 2
            ? Optional.of(new Deploys(world.cluster, world::load, new Dice(~seed)))
            : Optional.empty();
    thefts =
        seed % 7 < 3 ? Optional.of(new Thefts(world.cluster, new Dice(-seed))) : Optional.empty();
    shortages =
        isShortOfDisk ? Optional.of(new Shortages(world.cluster, dice.fork())) : Optional.empty();
  }

  static Outcome run(long seed, Options options) {
    return new Simulation(seed, options, false).outcome(seed);
  }

  static Outcome runShortOfDisk(long seed, Options options) {
    return new Simulation(seed, options, true).outcome(seed);
  }

  /** For a bug that takes a few kinds of fault together, which the usual storm seldom brings. */
  static Sweep.Scenario among(Fault... faults) {
    return (seed, options) -> {
      var simulation = new Simulation(seed, options, false);
      simulation.onlyFaults = Optional.of(List.of(faults));
      return simulation.outcome(seed);
    };
  }

  private Outcome outcome(long seed) {
    return Outcome.of(seed, world.story, world.scheduler, this::play);
  }

  private void play() {
    int founders = world.cluster.layout().nodes() - world.cluster.layout().spares();
    for (int i = 0; i < world.cluster.machines().size(); i++) {
      Machine machine = world.cluster.machines().get(i);
      // A spare is a node that an operator adds, perhaps in the middle of the storm.
      long latest = i < founders || dice.chance(0.5) ? millis(50) : seconds(4);
      world.scheduler.after(dice.between(0, latest), machine::start);
    }
    for (int i = dice.between(1, 3); i > 0; i--) {
      world.addAccount("account" + i);
    }
    for (int i = dice.between(1, 3); i > 0; i--) {
      // A relay catches up with a large map in another way than with a small one.
      int idleSeats = dice.chance(0.05) ? 300_000 : 0;
      open(world.addShow("show" + i, (int) dice.scaled(8, 400), idleSeats, dice.scaled(100, 2000)));
    }
    var crowd = new Crowd(world.internet, onSale, world.accounts, dice.fork());
    var storm = new Storm(world.cluster, world.provider, world.clocks, dice.fork());
    onlyFaults.ifPresent(storm::keepTo);
    var onlookers =
        Optional.ofNullable(
            hasOnlookers ? new Onlookers(world.internet, onSale, dice.fork()) : null);
    crowd.arrive();
    onlookers.ifPresent(Onlookers::arrive);
    world.guest.ifPresent(Guest::arrive);

    // Now and then the storm catches the cluster while it is still forming.
    world.scheduler.runFor(dice.chance(0.1) ? dice.between(0, millis(100)) : seconds(1));
    world.internet.setStraggling(dice.pick(List.of(0.0, 0.02, 0.2)));
    storm.begin();
    deploys.ifPresent(Deploys::begin);
    thefts.ifPresent(Thefts::begin);
    shortages.ifPresent(Shortages::begin);
    world.scheduler.runFor(dice.between(seconds(4), seconds(12)));
    storm.end();
    deploys.ifPresent(Deploys::end);
    thefts.ifPresent(Thefts::end);
    shortages.ifPresent(Shortages::end);
    world.internet.setStraggling(0);
    world.clocks.agree();

    world.scheduler.runFor(dice.between(0, seconds(1)));
    crowd.leave();
    onlookers.ifPresent(Onlookers::leave);
    world.guest.ifPresent(Guest::leave);
    world.scheduler.runFor(STRAGGLERS);
    reckoning.awaitFullStrength();
    reckoning.awaitServed(crowd);
    reckoning.await(
        PROGRESS, () -> onSale.size() == world.offices.size(), () -> "a show was never created");
    reckoning.await(
        Promise.DELETED_MEANS_GONE,
        () -> world.guest.map(Guest::isDone).orElse(true),
        () -> "the porter, the desk or a watcher never heard of all the guest's deposits");
    new Trials(world, dice.fork()).run(crowd);
    // A new connection would hide an old one that has stopped following.
    world.watchers.forEach(watcher -> watcher.setRestlessness(0));
    reckoning.timeExpiries(world.offices.getFirst());
    reckoning.audit();
    reckoning.awaitSpread();
    reckoning.awaitFullStrength();
    reckoning.awaitCommittedMarks();
    world.watchers.forEach(Watcher::leave);
    Rest.await(world.cluster);
  }

  private void open(BoxOffice office) {
    Runnable created =
        () -> {
          onSale.add(office);
          for (int i = dice.between(0, 3); i > 0; i--) {
            world
                .addWatcher(office, dice.pick(world.cluster.machines()))
                .setRestlessness(dice.pick(List.of(0.0, 0.05)));
          }
        };
    office.create(created).persist();
  }
}
