package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Settings;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.WorkCosts;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A busy show is sold on hosts that get unequal shares of their CPU. It takes over half of a whole
 * one.
 */
class BestHostStoriesTest extends Stories {
  private static final long GAP = millis(1);
  private static final long TURN = micros(300);
  private static final int SEATS_WANTED = 20;

  private int asked;

  /**
   * However its owner fails, the show changes owner once, and gets a host that is as good as any,
   * or within a fifth of it.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void theShowGoesToItsBestHostAndStays(long seed) {
    dice = new Dice(seed);
    var draws = new Dice(~seed);
    givenASale(0);
    List<Machine> followers = draws.shuffled(List.of(b, c));
    double best = draws.between(75, 100) / 100.0;
    grant(followers.getFirst(), best);
    grant(followers.getLast(), best * draws.between(30, 80) / 100);
    sell(draws.between(millis(300), seconds(1)));
    long epoch = record().epoch();

    switch (draws.below(5)) {
      case 0 -> a.kill();
      case 1 -> a.cutPower();
      case 2 -> a.pause();
      case 3 -> stop(a);
      default -> grant(a, 0.3);
    }
    sell(seconds(2));
    assertThat(owner()).as("the best host").isSameAs(followers.getFirst());

    sell(seconds(3));
    assertThat(record().epoch()).isEqualTo(epoch + 1);
    itEndsWell();
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @Test
  void aHostThatIsStarvedOnAndOffRanksBelowOneThatIsWellAgain() {
    givenASale(0);
    for (int second = 0; second < 20; second++) {
      grant(b, second % 4 == 3 ? 0.9 : 0.3);
      grant(c, second < 19 ? 0.6 : 0.8);
      sell(seconds(1));
    }
    stop(a);

    assertThat(sellUntil(() -> owner() != a, seconds(1))).isTrue();
    assertThat(owner()).isSameAs(c);
  }

  @Test
  void theBestHostTakesOverAtOnceThoughItLacksTheLastEntries() {
    givenASale(0);
    grant(b, 0.5);
    Withheld entries = withhold(entries().and(to(c)));
    sell(millis(50));
    entries.stop();
    assertThat(status(c).end()).isLessThan(status(b).end());
    a.kill();

    assertThat(sellUntil(() -> isServedBy(c), millis(50))).isTrue();
    itEndsWell();
  }

  @Test
  void aHostThatIsOnlyALittleBetterLeavesTheShowToTheBestLog() {
    givenASale(0);
    grant(b, 0.9);
    Withheld entries = withhold(entries().and(to(c)));
    sell(millis(50));
    entries.stop();
    a.kill();

    assertThat(sellUntil(() -> isServedBy(b), millis(50))).isTrue();
  }

  @Test
  void aTakeoverDoesNotWaitForABestHostThatIsDeadToo() {
    givenSmallBatches();
    givenReplicas(5);
    List.of(c, d).forEach(machine -> grant(machine, 0.8));
    grant(e, 0.9);
    sell(seconds(1));
    b.pause();
    a.kill();

    assertThat(sellUntil(() -> isServedBy(e), millis(50))).isTrue();
    itEndsWell();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFreshCopyIsNotTheFirstChoice(boolean isPlanned) {
    givenASale(1);
    pass(seconds(60));
    sell(seconds(1));
    beginMove(a, d, c);
    assertThat(sellUntil(() -> !record().members().contains(b.id()), seconds(2))).isTrue();
    sell(seconds(2));

    if (isPlanned) {
      stop(a);
    } else {
      a.kill();
    }
    assertThat(sellUntil(() -> owner() != a, seconds(1))).isTrue();
    assertThat(owner()).isSameAs(c);
  }

  @Test
  void anOwnerWhoseCopyIsAsFreshAsTheOthersLeavesNoLater() {
    givenASale(3);
    beginMove(d, e, f);
    assertThat(
            sellUntil(
                () -> List.of(d, e, f).contains(owner()) && !record().isChanging(), seconds(3)))
        .isTrue();
    sell(seconds(2));
    Machine starved = owner();
    starved.setCosts(new WorkCosts(micros(10), 4 * TURN, 0));
    measure(starved, 0.6);

    assertThat(sellUntil(() -> owner() != starved, seconds(2))).isTrue();
  }

  @Test
  void norIsANodeThatHasJustStarted() {
    givenASale(0);
    pass(seconds(60));
    restart(c);
    sell(seconds(2));
    a.kill();

    assertThat(sellUntil(() -> owner() != a, seconds(1))).isTrue();
    assertThat(owner()).isSameAs(b);
  }

  @Test
  void aHostThatWasSeenToRecoverGetsTheShowBackFromAStarvedOwner() {
    givenASale(0);
    grant(c, 0.2);
    grant(a, 0.3);
    assertThat(sellUntil(() -> owner() == b, seconds(3))).isTrue();
    sell(seconds(3));
    grant(a, 0.33);
    sell(millis(100));
    grant(a, 1);
    sell(seconds(5));

    grant(b, 0.4);
    assertThat(sellUntil(() -> owner() == a, seconds(3))).isTrue();
  }

  @Test
  void anOwnerThatKeepsUpKeepsTheShowHoweverGoodTheOthersAre() {
    givenASale(0);
    measure(a, 0.3);

    assertThat(sellUntil(() -> owner() != a, seconds(5))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void amongHostsThatAreAllStarvedTheShowStays(boolean isOwnerCalledStarved) {
    givenASale(0);
    var draws = new Dice(7);

    for (int reading = 0; reading < 30; reading++) {
      machines().forEach(machine -> grant(machine, draws.between(40, 60) / 100.0));
      if (reading == 4 && isOwnerCalledStarved) { // That verdict takes two seconds.
        a.node().orElseThrow().post(node -> node.replicator().setStarved(true));
      }
      assertThat(sellUntil(() -> owner() != a, millis(500))).isFalse();
    }
  }

  @Test
  void amongHostsThatStarveWhoeverOwnsTheShowItGoesRoundOnlyOnce() {
    givenASale(0);
    long epoch = record().epoch();

    for (int reading = 0; reading < 50; reading++) {
      machines().forEach(machine -> grant(machine, machine == owner() ? 0.4 : 1));
      sell(millis(500));
    }
    assertThat(record().epoch()).isEqualTo(epoch + 2);
  }

  @Test
  void aSnapshotWaitsForTheBacklogToGo() {
    givenASale(1);
    machines().forEach(machine -> grant(machine, 0.4));
    sell(seconds(1));
    long snapshots = world.story.countOf(Moment.SNAPSHOT_STARTED);
    BooleanSupplier hasBegun = () -> world.story.countOf(Moment.SNAPSHOT_STARTED) > snapshots;
    beginMove(a, b, d);
    assertThat(sellUntil(hasBegun, seconds(1))).isFalse();

    assertThat(world.scheduler.runUntil(hasBegun, seconds(3))).isTrue();
    itEndsWell();
  }

  @Test
  void aBacklogThatNeverGoesOnlyDelaysASnapshot() {
    givenASale(1);
    machines().forEach(machine -> grant(machine, 0.4));
    sell(seconds(1));
    beginMove(a, b, d);

    assertThat(sellUntil(() -> !record().members().contains(c.id()), seconds(8))).isTrue();
  }

  private void givenASale(int spares) {
    givenSmallBatches();
    givenReplicasAndSpares(3, spares);
    machines().forEach(machine -> grant(machine, 1));
    sell(seconds(1));
  }

  /** A shard is busy by its full batches. */
  private void givenSmallBatches() {
    Settings usual = Settings.DEFAULTS;
    settings =
        new Settings(
            usual.heartbeatNanos(),
            usual.silenceNanos(),
            usual.retryNanos(),
            usual.deferenceNanos(),
            usual.applyNanos(),
            usual.repairGraceNanos(),
            usual.repairBytesPerSecond(),
            1 << 10,
            usual.windowBytes(),
            usual.unappliedBytesMax(),
            usual.retainedBytesMax(),
            usual.checkpointBytes());
  }

  private boolean isServedBy(Machine machine) {
    return status(machine).serving();
  }

  private static void stop(Machine machine) {
    machine.node().orElseThrow().post(node -> node.replicator().handOverAll());
  }

  /** Only turns get slower, so the gate stays quick. */
  private static void grant(Machine machine, double share) {
    machine.setCosts(new WorkCosts(micros(10), (long) (TURN / share), 0));
    measure(machine, share);
  }

  private static void measure(Machine machine, double share) {
    machine.node().orElseThrow().post(node -> node.replicator().setCpuShare(share));
  }

  private void sell(long nanos) {
    sellUntil(() -> false, nanos);
  }

  private boolean sellUntil(BooleanSupplier condition, long nanos) {
    long until = world.scheduler.now() + nanos;
    while (!condition.getAsBoolean() && world.scheduler.now() < until) {
      ask(asked % 2 == 0 ? b : c, asked++ % SEATS_WANTED);
      pass(GAP);
    }
    return condition.getAsBoolean();
  }
}
