package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Sale;
import dev.holdfast.simulator.world.Costs;
import dev.holdfast.simulator.world.FakeNetwork;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An owner that is much slower than its followers hands over, although it is never silent. Nothing
 * moves when a move cannot help. Every story has a sale under way.
 */
class GreyFailureStoriesTest extends Stories {
  private static final int BUYERS_PER_SECOND = 100;

  enum Slowness {
    SLOW_NETWORK,
    LOSSY_NETWORK,
    SLOW_DISK,
    STARVED_CPU,
    SHORT_STALLS
  }

  private Machine first;
  private int hotShard;
  private Sale sale;
  private long doubtsAtStart;

  @BeforeEach
  void chargeForWork() {
    omniscient = false;
    costs = new Costs(micros(50), 100, micros(500), micros(100));
  }

  @ParameterizedTest
  @EnumSource
  void aSlowOwnerHandsOverWithinFiveSecondsAndOnlyOnce(Slowness slowness) {
    givenASale(3);
    long before = ownerChanges();
    Runnable mend = inflict(slowness, first);
    pass(seconds(5));
    assertThat(seller()).isNotSameAs(first);
    pass(seconds(15));
    mend.run();
    pass(seconds(15));
    assertThat(ownerChanges() - before).isOne();
    assertThat(world.story.countOf(Moment.OWNER_DOUBTED) - doubtsAtStart).isZero();
    theSaleEndsWell();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "LOSSY_NETWORK")
  void nothingMovesWhenEveryNodeIsSlow(Slowness slowness) {
    givenASale(3);
    long before = ownerChanges();
    List<Runnable> mends = machines().stream().map(it -> inflict(slowness, it)).toList();
    pass(seconds(20));
    mends.forEach(Runnable::run);
    pass(seconds(5));
    assertThat(ownerChanges()).isEqualTo(before);
    theSaleEndsWell();
  }

  /** The link between the followers carries so few packets that it can look clean for seconds. */
  @Test
  void lossEverywhereMovesTheShardAtMostOnce() {
    givenASale(3);
    long before = ownerChanges();
    List<Runnable> mends =
        machines().stream().map(it -> inflict(Slowness.LOSSY_NETWORK, it)).toList();
    pass(seconds(60));
    mends.forEach(Runnable::run);
    pass(seconds(5));
    assertThat(ownerChanges() - before).isLessThanOrEqualTo(1);
    theSaleEndsWell();
  }

  @ParameterizedTest
  @EnumSource
  void aSlowFollowerMovesNothing(Slowness slowness) {
    givenASale(3);
    long before = ownerChanges();
    Runnable mend = inflict(slowness, b);
    pass(seconds(10));
    mend.run();
    assertThat(ownerChanges()).isEqualTo(before);
    theSaleEndsWell();
  }

  @Test
  void theSuccessorIsTheFollowerThatIsWell() {
    givenASale(3);
    assertThat(record().electors()).containsExactly(a.id(), c.id(), b.id());
    long before = ownerChanges();
    inflict(Slowness.SLOW_DISK, a);
    inflict(Slowness.SLOW_DISK, c);
    pass(seconds(5));
    assertThat(seller()).isSameAs(b);
    assertThat(ownerChanges() - before).isOne();
    theSaleEndsWell();
  }

  @Test
  void aSecondOfSlownessNowAndThenMovesNothing() {
    givenASale(3);
    long before = ownerChanges();
    for (int i = 0; i < 5; i++) {
      Runnable mend = inflict(Slowness.SLOW_NETWORK, first);
      pass(seconds(1));
      mend.run();
      pass(seconds(3));
    }
    assertThat(ownerChanges()).isEqualTo(before);
    theSaleEndsWell();
  }

  /** In the first case the turns are full, and in the second the loop, which delays heartbeats. */
  @ParameterizedTest
  @CsvSource({"50, 1500", "1000, 500"})
  void anOverloadedShowKeepsItsOwner(long eventMicros, long turnMicros) {
    costs = new Costs(micros(eventMicros), 100, micros(turnMicros), micros(100));
    givenASale(3);
    long before = ownerChanges();
    sale.setRate(10 * BUYERS_PER_SECOND);
    pass(seconds(6));
    assertThat(sale.longestWaitNanos()).as("the overload").isGreaterThan(millis(500));
    assertThat(ownerChanges()).isEqualTo(before);
    theSaleEndsWell();
  }

  /** A crowd that fills its owner's network looks like a bad network, until the shard has moved. */
  @Test
  void slownessThatFollowsTheShardMovesItOnlyOnce() {
    givenASale(3);
    long before = ownerChanges();
    for (int i = 0; i < 600; i++) {
      Runnable mend = inflict(Slowness.SLOW_NETWORK, seller());
      pass(millis(100));
      mend.run();
    }
    assertThat(ownerChanges() - before).isOne();
    theSaleEndsWell();
  }

  @Test
  void aCrowdThatSlowsItsHostMovesNothingAtFirstAndThenTriesOneOtherHost() {
    shards = 12;
    givenASale(3);
    long before = ownerChanges();
    long owned = ownedBy(first);
    sale.setRate(2 * BUYERS_PER_SECOND);
    for (int tenths = 0; tenths < 700; tenths++) {
      Runnable mend = inflict(Slowness.SLOW_NETWORK, seller());
      pass(millis(100));
      mend.run();
      assertThat(tenths > 300 || ownerChanges() == before)
          .as("no move in a surge of 30 s")
          .isTrue();
    }
    assertThat(seller()).isNotSameAs(first);
    assertThat(world.cluster.coordinator().record(hotShard).epoch()).isEqualTo(2);
    assertThat(ownerChanges() - before).as("away, and back").isLessThanOrEqualTo(2 * owned);
  }

  @Test
  void aDiskThatIsSlowFromTheStartIsFoundWhenTheSaleBegins() {
    givenReplicas(3);
    inflict(Slowness.SLOW_DISK, a);
    new Sale(show, world.internet, new Dice(1)).setRate(BUYERS_PER_SECOND);
    pass(seconds(5));
    assertThat(owner()).isNotSameAs(a);
  }

  @Test
  void aFullHostIsNotTakenForDeadWhenItStallsForASecondButIsWhenItStops() {
    costs = new Costs(micros(100), 100, micros(100), micros(20));
    givenASale(3);
    machines().forEach(machine -> machine.shareCores(20));
    pass(seconds(3));

    Runnable wake = first.pause();
    pass(seconds(1));
    wake.run();
    pass(seconds(2));
    assertThat(seller()).isSameAs(first);
    first.pause();
    pass(millis(2200));
    assertThat(seller()).isNotSameAs(first);
  }

  @Test
  void aSuccessorThatFailsLaterHandsOverInItsTurn() {
    givenASale(3);
    for (int i = 0; i < 4; i++) {
      Machine slow = seller();
      Runnable mend = inflict(Slowness.SLOW_NETWORK, slow);
      pass(seconds(5));
      assertThat(seller()).isNotSameAs(slow);
      mend.run();
      pass(seconds(10));
    }
    theSaleEndsWell();
  }

  @ParameterizedTest
  @EnumSource(names = {"SLOW_NETWORK", "SLOW_DISK"})
  void aSlowHostInAFleetLosesAllItsShardsAndGetsItsShareBackWhenItIsWell(Slowness slowness) {
    shards = 48;
    givenASale(12);
    long before = ownerChanges();
    long owned = ownedBy(first);
    Runnable mend = inflict(slowness, first);
    pass(seconds(5));
    assertThat(ownedBy(first)).isZero();
    pass(seconds(20));
    assertThat(ownedBy(first)).isZero();
    assertThat(ownerChanges() - before).isLessThanOrEqualTo(owned + 2);
    mend.run();
    await(() -> ownedBy(first) >= owned - 2);
    theSaleEndsWell();
  }

  private void givenASale(int nodes) {
    givenNodes(nodes, 3, 0);
    BoxOffice office = world.addShow("sale", 20_000, 0, 3_600_000);
    answer(office.create(() -> {}).persist());
    hotShard = world.cluster.shardOf(office.show().address());
    sale = new Sale(office, world.internet, new Dice(1));
    sale.setRate(BUYERS_PER_SECOND);
    pass(seconds(4));
    first = seller();
    doubtsAtStart = world.story.countOf(Moment.OWNER_DOUBTED);
  }

  private void theSaleEndsWell() {
    sale.close();
    await(() -> sale.waiting() == 0);
    itEndsWell();
  }

  private Machine seller() {
    return world.cluster.claimantOf(hotShard).orElseThrow();
  }

  /** Returns what ends it. */
  private Runnable inflict(Slowness slowness, Machine victim) {
    FakeNetwork network = world.cluster.network();
    switch (slowness) {
      case SLOW_NETWORK -> network.impair(victim.id(), millis(30), 0);
      case LOSSY_NETWORK -> network.impair(victim.id(), 0, 0.03);
      case SLOW_DISK -> victim.drive().slowDown(60);
      case STARVED_CPU -> victim.shareCores(12);
      case SHORT_STALLS -> {
        return victim.starve(millis(80));
      }
    }
    return () -> {
      network.impair(victim.id(), 0, 0);
      victim.drive().slowDown(1);
      victim.shareCores(1);
    };
  }
}
