package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.HallVisits.Visit;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.FakeNetwork;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.Weather;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A busy hall under random faults, each too short to excuse a close. Unlike the seeds' forums, it
 * sends enough to fill its gate and to leave sessions instalments behind.
 */
class SocketStormTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everySocketOfALivingNodeHearsAllOnceAndInOneOrder(long seed) {
    var storm = new Storm(seed);

    storm.dice.shuffled(List.of(Fault.values())).forEach(storm::endure);
    storm.join().post(0);
    storm.scheduler.runFor(seconds(5));

    assertThat(storm.visits.all).allSatisfy(it -> assertThat(it.guest.closeCode).isZero());
    storm.visits.judgeOrder();
    storm.visits.judgeSurvivors();
    storm.visits.judgeCloses(seconds(5));
  }

  /** The properties {@code hall.from} and {@code hall.seeds} choose a longer sweep. */
  @Test
  void soItDoesOnNarrowLinksWithSmallBudgetsAndEveryKindOfFault() throws InterruptedException {
    long from = Long.getLong("hall.from", 1);
    long seeds = Long.getLong("hall.seeds", 30);
    var sweep = new Sweep(HallSimulation::run, from, seeds, new Options(true, null, false), 5);

    assertThat(sweep.run(2, _ -> {}).failures()).isEmpty();
  }

  private enum Fault {
    KILL,
    OWNER_LOSES_POWER,
    PAUSE,
    CUT,
    FULL_LINK,
    BAD_WEATHER
  }

  private static final class Storm {
    final Scheduler scheduler = new Scheduler();
    final Dice dice;
    private final Cluster cluster;
    final HallVisits visits;

    Storm(long seed) {
      dice = new Dice(seed);
      var story = new Story(scheduler, null, false);
      Layout layout = Layout.ordinary(1).withShape(4, 3, 1);
      cluster = new Cluster(layout, scheduler, dice.fork(), story, HallVisits.HALLS, (_, _) -> {});
      visits = new HallVisits(cluster);
      heal();
      cluster.machines().forEach(this::joinAt);
    }

    Visit join() {
      joinAt(dice.pick(cluster.machines()));
      return visits.all.getLast();
    }

    void endure(Fault fault) {
      Machine owner = cluster.candidateOf(0).orElseThrow();
      Machine other =
          dice.pick(cluster.machines().stream().filter(it -> !it.equals(owner)).toList());
      joinAt(other);
      joinAt(owner);
      strike(fault, owner, other);
      for (int i = 0; i < 60; i++) {
        visits.all.getLast().post(dice.between(300_000, 1_000_000));
        dice.pick(visits.all).post(10);
        scheduler.runFor(millis(100));
      }
      heal();
    }

    private void strike(Fault fault, Machine owner, Machine other) {
      FakeNetwork network = cluster.network();
      switch (fault) {
        case KILL -> other.kill();
        case OWNER_LOSES_POWER -> scheduler.after(dice.between(0, seconds(3)), owner::cutPower);
        case PAUSE -> scheduler.after(seconds(6), dice.pick(List.of(owner, other)).pause());
        case CUT ->
            network.cut(owner.id(), other.id(), dice.pick(List.of(FakeNetwork.Cut.values())));
        case FULL_LINK -> {
          network.setFull(owner.id(), other.id(), true);
          scheduler.after(seconds(6), () -> network.setFull(owner.id(), other.id(), false));
        }
        case BAD_WEATHER -> network.setWeather(new Weather(.002, .002, .002, .002, .002));
      }
    }

    private void heal() {
      cluster.network().setWeather(Weather.FAIR);
      cluster.network().healAll();
      cluster.machines().stream().filter(it -> !it.isRunning()).forEach(Machine::start);
      assertThat(scheduler.runUntil(cluster::isAtFullStrength, seconds(60))).isTrue();
      scheduler.runFor(seconds(5));
    }

    private void joinAt(Machine machine) {
      HallGuest guest = visits.join(machine.node().orElseThrow()).guest;
      assertThat(scheduler.runUntil(() -> guest.status == 101, seconds(10))).isTrue();
    }
  }
}
