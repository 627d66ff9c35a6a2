package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.larkfield.Larkfield;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.WorkCosts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Deadlines under load, which random seeds cannot check because their bounds are so tiny. These
 * keep the shipped bounds but for the window, so that timers and calls still overflow to the store.
 */
class PaceStoriesTest extends Stories {
  private static final int HOLDS = 1000;

  @BeforeEach
  void shrinkTheWindow() {
    limits = Tuning.with(limits, "windowBytes", 64L << 10);
  }

  @Test
  void noHoldOfARushExpiresOverASecondLateWhileTheRushGoesOn() {
    givenReplicas(3);
    long holdMillis = 500;
    BoxOffice rush = world.addShow("rush", HOLDS, 0, holdMillis);
    answer(rush.create(() -> {}).persist());

    var verdicts = new Errand[HOLDS];
    for (int i = 0; i < HOLDS; i++) {
      int seat = i;
      Errand hold = rush.hold(Provider.UNDECIDED + seat, List.of(seat), null, true).sendTo(b);
      world.scheduler.after(
          millis(holdMillis) + seconds(1), () -> verdicts[seat] = rush.readSeat(seat).sendTo(a));
      assertThat(answer(hold).status()).isEqualTo(201);
      pass(millis(1));
    }
    pass(seconds(2));

    assertThat(verdicts)
        .allSatisfy(read -> assertThat(answer(read).body()).contains("\"state\":\"free\""));
    itEndsWell();
  }

  @Test
  void thousandsOfHoldsThatFallDueBehindAStandingQueueExpireWithinASecond() {
    limits = Limits.DEFAULTS; // A small window would feed the show its timers slowly.
    givenReplicas(3);
    int seats = 4 * HOLDS;
    long holdMillis = 2000;
    BoxOffice rush = world.addShow("rush", seats, 0, holdMillis);
    answer(rush.create(() -> {}).persist());
    IntStream.range(0, seats)
        .mapToObj(seat -> rush.hold(Provider.UNDECIDED + seat, List.of(seat), null, true).sendTo(a))
        .toList()
        .forEach(hold -> assertThat(answer(hold).status()).isEqualTo(201));
    long lastDue = world.scheduler.now() + millis(holdMillis);
    pass(seconds(1));
    assertThat(heldIn(rush)).isEqualTo(seats);

    keepAQueueAt(rush, lastDue + seconds(1));

    assertThat(heldIn(rush)).isZero();
    assertThat(refusals())
        .as("refusals, during which nothing would stand back for requests")
        .isZero();
    itEndsWell();
  }

  @Test
  void aBacklogOfChargesIsClearedSoonAfterTheProviderReturnsEvenByANewOwner() {
    givenReplicas(3);
    world.provider.setFailureRate(2);
    List<String> holds = IntStream.range(0, HOLDS).mapToObj(seat -> hold(a, seat)).toList();
    a.kill();
    awaitOwnerOtherThan(a);
    pass(seconds(20));
    assertThat(holds).noneMatch(hold -> world.provider.hasCharged("gala", hold));

    world.provider.setFailureRate(0);
    pass(seconds(10));

    assertThat(holds).allMatch(hold -> world.provider.hasCharged("gala", hold));
    itEndsWell();
  }

  @Test
  void aShowWhoseEveryTurnWaitsForTheLogStillTurnsACrowdAway() {
    // Turns are careful for ten seconds only, and requests must run out of time well within those.
    limits = Tuning.with(limits, "deadlineNanos", seconds(4));
    limits = Tuning.with(limits, "burstNanos", millis(400));
    givenReplicas(3);
    handOverAgainAndAgain();
    // Steadily, since one far slower sync would bring a new owner, who admits a burst of its own.
    machines().forEach(machine -> machine.drive().slowSyncs(millis(52)));

    var reads = new ArrayList<Errand>();
    for (int i = 0; i < 1000; i++) {
      reads.add(read(a, 0));
      pass(millis(6));
    }
    pass(limits.deadlineNanos());

    assertThat(reads.stream().filter(read -> read.latest().orElseThrow().status() == 503).count())
        .as("requests that were left to run out of time")
        .isLessThan(100);
  }

  /**
   * The first holds fall due while the last ownership is young, and the second once it has lasted.
   */
  @ParameterizedTest
  @ValueSource(longs = {8_000, 30_000})
  void holdsExpireOnTimeAfterManyBriefOwnerships(long holdMillis) {
    limits = Limits.DEFAULTS;
    givenReplicasWithPaymentsOff();
    int seats = 300;
    BoxOffice rush = world.addShow("rush", seats, 0, holdMillis);
    answer(rush.create(() -> {}).persist());
    IntStream.range(0, seats)
        .mapToObj(seat -> rush.hold(Provider.UNDECIDED + seat, List.of(seat), null, true).sendTo(a))
        .toList()
        .forEach(hold -> assertThat(answer(hold).status()).isEqualTo(201));
    long lastDue = world.scheduler.now() + millis(holdMillis);
    handOverAgainAndAgain();
    assertThat(heldIn(rush)).isEqualTo(seats);
    machines().forEach(machine -> machine.drive().slowSyncs(millis(15)));

    pass(lastDue + seconds(1) - world.scheduler.now());
    long askedAt = world.scheduler.now();

    assertThat(heldIn(rush)).isZero();
    assertThat(world.scheduler.now() - askedAt).as("the wait for expiries").isLessThan(millis(500));
  }

  @Test
  void overdueHoldsExpireWithinASecondAfterManyBriefOwnerships() {
    limits = Limits.DEFAULTS;
    givenReplicasWithPaymentsOff();
    BoxOffice rush = world.addShow("rush", 300, 0, 8_000);
    answer(rush.create(() -> {}).persist());
    IntStream.range(0, 300)
        .mapToObj(seat -> rush.hold(Provider.UNDECIDED + seat, List.of(seat), null, true).sendTo(a))
        .toList()
        .forEach(hold -> assertThat(answer(hold).status()).isEqualTo(201));
    handOverAgainAndAgain();
    machines().forEach(Machine::kill);
    pass(seconds(8));
    machines().forEach(machine -> machine.drive().slowSyncs(millis(15)));
    machines().forEach(Machine::start);
    awaitOwnerOtherThan(null);
    long askedAt = world.scheduler.now();

    answer(rush.readCounts().persist());

    assertThat(world.scheduler.now() - askedAt).as("the wait for expiries").isLessThan(seconds(2));
  }

  @Test
  void aWatchersFirstMapAfterAnOutageShowsNoOverdueHold() {
    givenReplicasWithPaymentsOff();
    BoxOffice rush = world.addShow("rush", HOLDS, 0, 8_000);
    answer(rush.create(() -> {}).persist());
    for (int seat = 0; seat < HOLDS; seat++) {
      answer(rush.hold(Provider.UNDECIDED + seat, List.of(seat), null, true).sendTo(a));
    }
    machines().forEach(Machine::kill);
    pass(seconds(10));
    machines().forEach(machine -> machine.drive().slowSyncs(millis(100)));
    // Turns that take no time could all be over before the watcher's probe came.
    machines().forEach(machine -> machine.setCosts(new WorkCosts(0, millis(1), 0)));
    machines().forEach(Machine::start);

    var watcher = world.addWatcher(rush, awaitOwnerOtherThan(null));
    await(() -> watcher.version() >= 0);

    assertThat(watcher.version()).as("each hold and its expiry").isEqualTo(2 * HOLDS);
  }

  @Test
  void turnsNoLongerWaitForTheLogOnceAnOwnershipHasLasted() {
    givenReplicas(3);
    handOverAgainAndAgain();
    answer(read(a, 0));
    pass(seconds(11));
    machines().forEach(machine -> machine.drive().slowSyncs(millis(15)));

    var reads = Stream.generate(() -> read(a, 0)).limit(200).toList();
    pass(seconds(1));

    assertThat(reads).allMatch(read -> read.latest().isPresent());
  }

  /** With no charge to be in doubt, a hold must expire on time under any later owner too. */
  private void givenReplicasWithPaymentsOff() {
    givenMachines(3, 3, 0);
    world.cluster.install(AppDefinition.of(new Larkfield(), Map.of("payments", "off")));
    machines().forEach(Machine::start);
    givenTheShow();
    assertThat(owner()).isSameAs(a);
  }

  /** After so many brief ownerships, hundreds of turns are accused before they run. */
  private void handOverAgainAndAgain() {
    for (int i = 0; i < 8; i++) {
      Machine from = owner();
      Machine to = from == a ? b : a;
      from.node().orElseThrow().post(node -> node.replicator().handOver(0, to.id()));
      awaitOwnerOtherThan(from);
      pass(millis(200));
    }
  }

  /** Each reader asks again as soon as it is answered, so the mailbox is never empty. */
  @SuppressWarnings("ModifiedButNotUsed") // The function given to replaceAll reads the list.
  private void keepAQueueAt(BoxOffice office, long until) {
    var readers =
        new ArrayList<>(Stream.generate(() -> office.readSeat(0).sendTo(a)).limit(300).toList());
    while (world.scheduler.now() < until) {
      pass(micros(500));
      readers.replaceAll(read -> read.latest().isPresent() ? office.readSeat(0).sendTo(a) : read);
    }
  }

  private int heldIn(BoxOffice office) {
    return answer(office.readCounts().sendTo(a)).json().required("held").intValue();
  }
}
