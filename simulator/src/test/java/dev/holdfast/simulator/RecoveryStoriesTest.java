package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Provider.Treatment;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.WorkCosts;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A sale takes 70% of its owner's time, and of the connections that its provider allows. After any
 * one fault, its waits and its backlog must return to what they were, and no hold may expire
 * uncharged unless the fault left no way to charge it.
 */
class RecoveryStoriesTest {
  private static final int RATE = 400;
  private static final long ANSWER_TIME = millis(250);
  private static final int CONNECTIONS_NEEDED = (int) (RATE * ANSWER_TIME / seconds(1));
  private static final long HOLD_TIME = seconds(10);
  private static final WorkCosts COSTS =
      new WorkCosts(micros(8000) / RATE, micros(116_000) / RATE, micros(100_000) / RATE);
  private static final long RECOVERY_TIME = seconds(90);
  private static final long SPELL = seconds(2);

  private final World world =
      new World(
          Layout.ordinary(1).withShape(3, 3, 1), new Dice(1), new Options(false, null, false));
  private final List<Machine> machines = world.cluster.machines();
  private SteadySale sale;
  private long chargeableFrom;

  enum Fault {
    PAUSED_OWNER,
    KILLED_OWNER,
    PAUSED_MAJORITY,
    SHORT_OUTAGE,
    LONG_OUTAGE,
    OUTAGE_WITH_TAKEOVER,
    SLOW_HOSTS
  }

  @ParameterizedTest
  @EnumSource
  void aSaleRecoversByItself(Fault fault) {
    givenASale();

    suffer(fault);

    long deadline = world.scheduler.now() + RECOVERY_TIME;
    while (!isCalmForASpell()) {
      assertThat(world.scheduler.now()).as("the time of the recovery").isLessThan(deadline);
    }
    assertThat(
            sale.buyers()
                .filter(it -> it.askedAt > chargeableFrom && it.servedAt < world.scheduler.now())
                .filter(it -> it.chargeLag() > HOLD_TIME)
                .count())
        .as("holds that were not charged in their time")
        .isZero();
  }

  private void givenASale() {
    machines.forEach(Machine::start);
    machines.forEach(machine -> machine.setCosts(COSTS));
    world.provider.setSteadyDelay(ANSWER_TIME);
    world.cluster.connectionCap().set(CONNECTIONS_NEEDED * 10 / 7);
    BoxOffice office = world.addShow("sale", 200 * RATE, 0, HOLD_TIME / millis(1));
    office.create(() -> {}).persist();
    world.scheduler.runFor(seconds(12));
    sale = new SteadySale(world, office, RATE);
    sale.runFor(SPELL);
    long workNanos = owner().node().orElseThrow().workNanos();
    assertThat(isCalmForASpell()).isTrue();
    assertThat((double) (owner().node().orElseThrow().workNanos() - workNanos) / SPELL)
        .as("the share of its time that the owner works")
        .isBetween(0.6, 0.8);
  }

  private void suffer(Fault fault) {
    Machine owner = owner();
    switch (fault) {
      case PAUSED_OWNER -> pause(List.of(owner), seconds(15));
      case KILLED_OWNER -> restart(owner);
      case PAUSED_MAJORITY -> {
        pause(machines.stream().filter(it -> !it.equals(owner)).toList(), seconds(10));
        chargeableFrom = world.scheduler.now();
      }
      case SHORT_OUTAGE -> withoutProvider(() -> sale.runFor(seconds(3)));
      case LONG_OUTAGE -> withoutProvider(() -> sale.runFor(seconds(12)));
      case OUTAGE_WITH_TAKEOVER ->
          withoutProvider(() -> {
            sale.runFor(seconds(9));
            restart(owner);
          });
      case SLOW_HOSTS -> {
        var slow =
            new WorkCosts(2 * COSTS.eventNanos(), 2 * COSTS.turnNanos(), 2 * COSTS.readNanos());
        machines.forEach(machine -> machine.setCosts(slow));
        sale.runFor(seconds(20));
        machines.forEach(machine -> machine.setCosts(COSTS));
      }
    }
  }

  private void pause(List<Machine> victims, long nanos) {
    victims.forEach(Machine::pause);
    sale.runFor(nanos);
    victims.forEach(Machine::resume);
  }

  private void restart(Machine victim) {
    victim.kill();
    sale.runFor(seconds(3));
    victim.start();
    sale.runFor(seconds(1));
  }

  private void withoutProvider(Runnable meanwhile) {
    world.provider.treat(Treatment.REFUSE_CONNECTION, Treatment.REFUSE_CONNECTION);
    meanwhile.run();
    world.provider.treat(Treatment.ANSWER, Treatment.ANSWER);
    chargeableFrom = world.scheduler.now();
  }

  private boolean isCalmForASpell() {
    long from = world.scheduler.now();
    long openCalls = sale.openCallsAndRunFor(SPELL);
    long to = world.scheduler.now();
    long longestWait =
        sale.buyers()
            .filter(it -> it.servedAt > from)
            .mapToLong(it -> Math.min(it.servedAt, to) - it.cameAt)
            .max()
            .orElseThrow();
    return openCalls < 1.2 * CONNECTIONS_NEEDED && longestWait < millis(50);
  }

  private Machine owner() {
    return world.cluster.candidateOf(0).orElseThrow();
  }
}
