package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The write-ahead log stays bounded, whatever befalls the node that writes it. */
class LogStoriesTest extends Stories {
  @Test
  void restartsDoNotPileUpTheLog() {
    givenReplicas(3);
    long afterOneRun = 0;
    for (int run = 0; run < 6; run++) {
      IntStream.range(50 * run, 50 * run + 49).forEach(seat -> hold(a, seat));
      pass(seconds(1));
      // Only a later write syncs the note that those are committed. Without it, a start must copy
      // them.
      hold(a, 50 * run + 49);
      pass(seconds(1));
      afterOneRun = run == 0 ? logBytes(b) : afterOneRun;
      assertThat(logBytes(b)).isLessThan(afterOneRun * 3 / 2);

      machines().forEach(Machine::kill);
      machines().forEach(Machine::start);
      await(() -> world.cluster.service(0).isPresent() && a.node().isPresent());
    }
    itEndsWell();
  }

  @Test
  void norDoKillsJustAfterBurstsWhoseEntriesTheNextStartCopies() {
    givenReplicas(3);
    long afterOneRun = 0;
    for (int run = 0; run < 12; run++) {
      IntStream.range(50 * run, 50 * run + 50).forEach(seat -> hold(a, seat));
      pass(seconds(1));
      afterOneRun = run == 0 ? logBytes(b) : afterOneRun;
      assertThat(logBytes(b)).as("one burst more").isLessThan(afterOneRun * 3 / 2 + afterOneRun);

      machines().forEach(Machine::kill);
      machines().forEach(Machine::start);
      await(() -> world.cluster.service(0).isPresent() && a.node().isPresent());
    }
    itEndsWell();
  }

  @Test
  void aNodeWhoseCheckpointNeverEndsStopsWritingAndMakesWay() {
    settings = Tuning.with(settings, "checkpointBytes", 4096L);
    givenReplicas(3);
    a.drive().stallTables();
    IntStream.range(0, 100).forEach(seat -> hold(b, seat));

    awaitOwnerOtherThan(a);
    long bytes = logBytes(a);
    IntStream.range(100, 300).forEach(seat -> hold(b, seat));

    assertThat(logBytes(a) - bytes).isLessThan(settings.checkpointBytes());
    itEndsWell();
  }

  @Test
  void aSlowCheckpointHoldsUpNothingWhileTheLogIsShort() {
    settings = Tuning.with(settings, "checkpointBytes", 64L << 10);
    givenReplicas(3);
    machines().forEach(machine -> machine.drive().stallTables());
    int seat = 0;
    while (logBytes(a) < 2 * settings.checkpointBytes()) {
      hold(a, seat++);
    }

    pass(seconds(20));

    hold(a, seat);
    assertThat(record().epoch()).isEqualTo(1);
    itEndsWell();
  }

  @ParameterizedTest(name = "killed: {0}")
  @ValueSource(booleans = {false, true})
  void aShardWhoseCheckpointsAllHangServesAgainOnceTheyEnd(boolean killed) {
    settings = Tuning.with(settings, "checkpointBytes", 4096L);
    givenReplicas(3);
    machines().forEach(machine -> machine.drive().stallTables());
    List<String> holds = IntStream.range(0, 100).mapToObj(seat -> hold(a, seat)).toList();
    pass(seconds(10));
    assertUnanswered(ask(a, 100));

    if (killed) {
      machines().forEach(Machine::kill);
    }
    machines().forEach(machine -> machine.drive().carryOn());
    machines().forEach(Machine::start);

    itEndsWell();
    assertThat(holder(a, 99)).isEqualTo(holds.getLast());
  }

  @ParameterizedTest(name = "power cut: {0}")
  @ValueSource(booleans = {false, true})
  void aNodeThatIsWantedBackWhileItsDeletionHangsJoinsOnceThatEnds(boolean powerCut) {
    givenReplicasAndSpares(3, 1);
    hold(a, 14);
    pass(seconds(1));
    c.drive().stallTables();
    move(a, b, d);
    String hold = hold(a, 15);
    beginMove(a, b, c);
    pass(seconds(2));
    assertThat(c.status(0)).isEmpty();

    if (powerCut) {
      c.cutPower();
    }
    c.drive().carryOn();
    c.start();
    await(() -> !record().isChanging() && record().electors().contains(c.id()));
    b.kill();
    String later = hold(a, 16);
    a.kill();
    b.start();

    assertThat(holder(awaitOwnerOtherThan(a), 15)).isEqualTo(hold);
    assertThat(holder(c, 16)).isEqualTo(later);
    itEndsWell();
  }

  @Test
  void shutShardsWithManyShelvedEntriesLetTheLogOfTheOthersBeTrimmed() {
    givenShutShardsWithShelvedEntries();
    long bytes = logBytes(a);

    for (int seat = 0; seat < 500; seat++) {
      hold(a, seat);
      pass(millis(20));
    }

    assertThat(logBytes(a)).isLessThan(2 * bytes);
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {0, 15, 30, 60, 200})
  void andTheyLoseNothingIfTheyOpenAndAllNodesDieWhileTheShelfIsCopiedForward(int delayMillis) {
    Withheld acks = givenAShelfThatIsBeingCopiedForward();

    acks.release();
    pass(millis(delayMillis));

    assertTrustedAfterKillingAll();
  }

  @Test
  void norIfTheirLogsGrowMeanwhileAndTheyStayShut() {
    givenAShelfThatIsBeingCopiedForward();

    Peer candidate = b.node().orElseThrow().replicator().self();
    world.cluster.coordinator().records().stream()
        .filter(record -> record.shard() != shardOf(show))
        .forEach(record -> world.cluster.coordinator().overrule(record.claimedBy(candidate)));
    pass(seconds(1));

    assertTrustedAfterKillingAll();
  }

  private Withheld givenAShelfThatIsBeingCopiedForward() {
    settings = Tuning.with(Tuning.with(settings, "windowBytes", 4096L), "batchBytes", 256);
    Withheld acks = givenShutShardsWithShelvedEntries();
    pass(seconds(1));
    a.drive().slowDown(50);
    long grownBytes = 0;
    for (int step = 0; grownBytes < settings.windowBytes(); step++) {
      assertThat(step).as("steps before the shelf is copied").isLessThan(2500);
      long bytes = logBytes(a);
      if (step % 5 == 0) {
        ask(a, step / 5); // Seldom enough for the slow disk to keep up.
      }
      pass(millis(10));
      grownBytes = logBytes(a) - bytes;
    }
    return acks;
  }

  private void assertTrustedAfterKillingAll() {
    machines().forEach(Machine::kill);
    machines().forEach(Machine::start);
    await(() -> machines().stream().allMatch(machine -> machine.node().isPresent()));
    for (int shard = 0; shard < shards; shard++) {
      assertThat(a.status(shard).orElseThrow().trust()).isEqualTo(Trust.TRUSTED);
    }
    itEndsWell();
  }

  private Withheld givenShutShardsWithShelvedEntries() {
    shards = 4;
    settings =
        Tuning.with(Tuning.withBounds(settings, 32 << 10, 4 << 10), "checkpointBytes", 4096L);
    givenNodes(3, 3, 0);
    int open = shardOf(show);
    List<BoxOffice> others =
        IntStream.range(0, 12).mapToObj(i -> world.addShow("show" + i, 100, 0, 3_600_000)).toList();
    others.forEach(other -> answer(other.create(() -> {}).persist()));
    Withheld acks = withhold(acks(ack -> ack.shard() != open));
    for (int seat = 0; seat < 20; seat++) {
      for (BoxOffice other : others) {
        other.hold(Provider.APPROVED + seat, List.of(seat), null, true).sendTo(a);
      }
      pass(millis(5));
    }
    machines().forEach(Machine::kill);
    machines().forEach(Machine::start);
    await(() -> world.cluster.service(open).isPresent() && a.node().isPresent());
    return acks;
  }

  private int shardOf(BoxOffice office) {
    return world.cluster.shardOf(office.show().address());
  }

  private static long logBytes(Machine machine) {
    return machine.folder().logBytes();
  }
}
