package dev.holdfast.simulator;

import dev.holdfast.api.Application;
import dev.holdfast.larkfield.Larkfield;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.check.Insight;
import dev.holdfast.simulator.check.Oracle;
import dev.holdfast.simulator.check.ShowHistory;
import dev.holdfast.simulator.cloakroom.Cloakroom;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.users.Account;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Guest;
import dev.holdfast.simulator.users.Internet;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.users.Watcher;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A cluster that runs Larkfield, the people around it, and the checks on both. */
final class World {
  private static final Map<String, String> SETTINGS = Map.of("payments", "http://provider.invalid");
  private static final Application CLOAKROOM_TOO =
      app -> {
        new Larkfield().define(app);
        Cloakroom.define(app);
      };
  private static final AppDefinition LARKFIELD = AppDefinition.of(new Larkfield(), SETTINGS);
  private static final AppDefinition WITH_CLOAKROOM = AppDefinition.of(CLOAKROOM_TOO, SETTINGS);

  final Scheduler scheduler = new Scheduler();
  final Story story;
  final Provider provider;
  final Cluster cluster;
  final Internet internet;
  final Clocks clocks;
  final Insight insight;
  final Optional<Guest> guest;
  final List<BoxOffice> offices = new ArrayList<>();
  final List<Account> accounts = new ArrayList<>();
  final List<Watcher> watchers = new ArrayList<>();

  private final Map<String, ShowHistory> shows = new HashMap<>();
  private final Dice dice;

  World(Layout layout, Dice dice, Options options) {
    this(layout, dice, options, false);
  }

  World(Layout layout, Dice dice, Options options, boolean hasCloakroom) {
    AppDefinition application = hasCloakroom ? WITH_CLOAKROOM : LARKFIELD;
    this.dice = dice;
    story = new Story(scheduler, options.trace(), options.frames());
    provider = new Provider(scheduler, dice.fork(), story, shows);
    cluster = new Cluster(layout, scheduler, dice.fork(), story, application, this::call);
    insight = options.omniscient() ? new Oracle(cluster) : Insight.NONE;
    cluster.admit(insight);
    internet = new Internet(cluster, application.router(), dice.fork());
    clocks = new Clocks(cluster);
    guest = hasCloakroom ? Optional.of(new Guest(internet, story, dice.fork())) : Optional.empty();
  }

  private void call(CallTransport.Attempt attempt, Consumer<CallTransport.Outcome> done) {
    boolean toDesk = attempt.destination().name().equals(Cloakroom.DESK);
    (toDesk ? guest.orElseThrow() : provider).send(attempt, done);
  }

  /** Returns a new load of the same code, as if from the jar of that name. */
  AppDefinition load(String jar) {
    return AppDefinition.of(guest.isPresent() ? CLOAKROOM_TOO : new Larkfield(), SETTINGS, jar);
  }

  /** The show has yet to be created. */
  BoxOffice addShow(String id, int seats, int idleSeats, long holdMillis) {
    var show = new ShowHistory(id, seats, idleSeats, holdMillis, scheduler, insight);
    shows.put(id, show);
    offices.add(new BoxOffice(show, internet, story));
    return offices.getLast();
  }

  Watcher addWatcher(BoxOffice office, Machine machine) {
    watchers.add(new Watcher(office.show(), internet, story, dice.fork()).watchOn(machine));
    return watchers.getLast();
  }

  Account addAccount(String id) {
    accounts.add(new Account(id, internet, shows, insight, story));
    return accounts.getLast();
  }
}
