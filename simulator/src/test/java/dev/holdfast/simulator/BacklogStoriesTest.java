package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.BACKLOG_DRAINS;
import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.users.Answer;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.WorkCosts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Work costs time here, and a sale takes about half of its owner's. Buyers come at a steady rate
 * whatever happens, and keep coming back until they are served. So a fault leaves a backlog, and
 * anything that makes work dearer for being late keeps that from draining.
 */
class BacklogStoriesTest extends Stories {
  private static final WorkCosts COSTS = new WorkCosts(micros(40), micros(200), micros(200));
  private static final long GAP = millis(2);
  private static final long TIME_OUT = seconds(2);
  private static final long BACK_OFF = millis(100);
  private static final long CALM_WAIT = millis(30);
  private static final long CALM_SPELL = seconds(2);

  private final List<Buyer> waiting = new ArrayList<>();
  private final List<Machine> doors = new ArrayList<>();
  private BoxOffice sale;
  private int seats;
  private int attempts;
  private long lastSlowAt;
  private double load;

  @BeforeEach
  void givenASale() {
    omniscient = false;
    givenReplicasAndSpares(3, 1);
    doors.addAll(machines());
    machines().forEach(machine -> machine.setCosts(COSTS));
    world.provider.setSteadyDelay(millis(200));
    sale = world.addShow("sale", 30_000, 0, 3_600_000);
    answer(sale.create(() -> {}).persist());
    sellFor(seconds(1));
    long workNanos = a.node().orElseThrow().workNanos();
    assertCalmWithin(0);
    load = (double) (a.node().orElseThrow().workNanos() - workNanos) / CALM_SPELL;
    assertThat(load).as("the share of its time that the owner works").isBetween(0.2, 0.65);
  }

  @Test
  void theOwnersDeathCostsAQuarterOfASecondsWork() {
    doors.remove(a);
    a.kill();

    assertCalmWithin(millis(250) + timeToMakeUp(millis(250)));
    assertNobodyWasRefused();
  }

  @Test
  void aPausedOwnerCostsItsSilenceAndItsWakingNothing() {
    doors.remove(a);
    sellFor(millis(50));
    a.pause();
    assertCalmWithin(millis(700) + timeToMakeUp(millis(700)));

    a.resume();

    assertCalmWithin(0);
    assertNobodyWasRefused();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90})
  void aBusyOwnerOutlastsAStallAndIsReplacedInHalfASecond(int millisIntoAHeartbeat) {
    sellFor(millis(millisIntoAHeartbeat));
    a.pause();
    sellFor(millis(370));
    a.resume();
    sellFor(millis(630));
    assertThat(owner()).isSameAs(a);

    a.pause();
    sellFor(millis(530));

    assertThat(owner()).isNotSameAs(a);
  }

  @Test
  void aFollowerThatIsPausedAndThenLosesItsDiskCostsNothing() {
    doors.remove(b);
    sellFor(millis(50));
    b.pause();
    assertCalmWithin(0);
    b.resume();
    assertCalmWithin(0);

    b.wipeDisk();
    b.start();

    assertCalmWithin(0);
    assertThat(status(a).inSync()).contains(b.id());
    assertNobodyWasRefused();
  }

  @Test
  void theCrowdOfAnOutageIsServedAtTheShowsFullCapacity() {
    b.pause();
    c.pause();
    sellFor(seconds(5));

    b.resume();
    c.resume();

    assertCalmWithin(timeToMakeUp(seconds(5)));
  }

  @Test
  void aNewOwnerSoonShedsTheCrowdOfALongOutage() {
    doors.remove(a);
    a.kill();
    b.pause();
    sellFor(seconds(4));

    b.resume();
    machines().forEach(machine -> machine.setCosts(new WorkCosts(micros(40), micros(700), 0)));
    sellFor(seconds(3));
    long refused = world.story.countOf(Moment.REFUSED_OVERLOADED);
    int crowd = waiting.size();
    int served = seats - crowd;
    long workNanos = owner().node().orElseThrow().workNanos();
    sellFor(seconds(1));

    assertThat(crowd).as("of the 3,500 who have come").isGreaterThan(2500);
    assertThat(world.story.countOf(Moment.REFUSED_OVERLOADED) - refused)
        .as("refusals in a second, which is how long each buyer waits for one")
        .isGreaterThan(crowd * 4L / 5);
    assertThat(owner().node().orElseThrow().workNanos() - workNanos).isGreaterThan(millis(950));
    // If all were as much dearer as a turn is, it would serve this.
    double calmCapacity = seconds(1) / (GAP * load) * COSTS.turnNanos() / micros(700);
    assertThat(seats - waiting.size() - served).isGreaterThan((int) (0.85 * calmCapacity));
  }

  @Test
  void aLoadBeyondTheCapacityFailsTheCheck() {
    a.setCosts(new WorkCosts(COSTS.eventNanos(), 10 * COSTS.turnNanos(), COSTS.readNanos()));

    assertThatThrownBy(() -> assertCalmWithin(seconds(1))).hasMessageContaining("BACKLOG_DRAINS");
  }

  /** How long the owner's spare time needs for a stall's work, if being late makes none dearer. */
  private long timeToMakeUp(long stallNanos) {
    return (long) (stallNanos * load / (1 - load));
  }

  private void assertCalmWithin(long nanos) {
    long from = world.scheduler.now();
    sellFor(nanos + CALM_SPELL);
    BACKLOG_DRAINS.check(
        lastSlowAt <= from + nanos,
        () -> "buyers were still kept waiting after " + (lastSlowAt - from) / millis(1) + " ms");
  }

  private void assertNobodyWasRefused() {
    assertThat(refusals()).isZero();
  }

  private void sellFor(long nanos) {
    for (long passed = 0; passed < nanos; passed += GAP) {
      waiting.add(new Buyer());
      pass(GAP);
      waiting.removeIf(buyer -> buyer.hold.outcome().isPresent());
      waiting.forEach(Buyer::askAgainIfDue);
      if (!waiting.isEmpty() && world.scheduler.now() - waiting.getFirst().cameAt > CALM_WAIT) {
        lastSlowAt = world.scheduler.now();
      }
    }
  }

  private final class Buyer {
    private final Errand hold = sale.hold(Provider.APPROVED + seats, List.of(seats++), null, true);
    private final long cameAt = world.scheduler.now();
    private Machine door;
    private long askedAt;
    private @Nullable Answer lastRefusal;

    Buyer() {
      ask();
    }

    @SuppressWarnings("ReferenceEquality") // Two refusals are equal, and each must be heeded.
    void askAgainIfDue() {
      boolean isRefused = hold.latest().orElse(null) != lastRefusal;
      if (!door.isRunning()
          || world.scheduler.now() - askedAt >= (isRefused ? BACK_OFF : TIME_OUT)) {
        ask();
      }
    }

    private void ask() {
      askedAt = world.scheduler.now();
      lastRefusal = hold.latest().orElse(null);
      door = doors.get(attempts++ % doors.size());
      hold.sendTo(door);
    }
  }
}
