package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.message.Message;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.NodeProcess;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full host looks dead and well in turn. Its shards must leave it once, and stay away. */
class StarvationStoriesTest extends Stories {
  /** The first node runs the balancer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aStarvedNodeLosesItsShardsOnceAndGetsItsShareBackWhenItIsWell(int node) {
    givenTwelveShards();
    Machine full = machines().get(node);
    Runnable feed = full.starve(settings.silenceNanos());
    await(() -> ownedBy(full) == 0);
    pass(seconds(5));

    long settled = ownerChanges();
    pass(seconds(60));

    assertThat(ownerChanges() - settled).isZero();
    assertThat(machines()).extracting(this::ownedBy).containsExactlyInAnyOrder(0L, 6L, 6L);
    feed.run();
    await(() -> ownedBy(full) >= 3);
    itEndsWell();
  }

  @Test
  void aNodeThatNoticesNoStallOfItsOwnIsTriedLessAndLessOften() {
    givenTwelveShards();
    int losses = 0;

    for (int fit = 0; fit < 60; fit++) {
      long owned = ownedBy(c);
      Withheld late = withhold(from(c));
      pass(millis(800));
      late.release();
      losses += ownedBy(c) < owned ? 1 : 0;
      pass(millis(1200));
    }

    assertThat(losses).as("at once, and then 10, 20 and 40 s later").isEqualTo(4);
    itEndsWell();
  }

  @Test
  void twoStarvedVotersDoNotPassAShardBackAndForthWhileTheThirdIsWell() {
    givenTheNextInLineHasStalled();
    long before = ownerChanges();

    List<Runnable> feeds =
        List.of(a.starve(settings.silenceNanos()), c.starve(settings.silenceNanos()));
    pass(seconds(60));

    assertThat(ownerChanges() - before).isOne();
    assertThat(owner()).isSameAs(b);
    feeds.forEach(Runnable::run);
    itEndsWell();
  }

  @Test
  void aFloodThatStallsWhoeverOwnsItsShardDoesNotSendItRoundAndRound() {
    givenReplicas(3);
    long before = ownerChanges();

    for (int stalls = 0; stalls < 30; stalls++) {
      stall(owner());
    }

    assertThat(ownerChanges() - before)
        .as("once for each node's first stall")
        .isLessThanOrEqualTo(3);
    itEndsWell();
  }

  @Test
  void anOwnerThatHangsIsReplacedWithinSecondsThoughAllHaveStalled() {
    givenReplicas(3);
    machines().forEach(this::stall);
    Machine hung = owner();
    long began = world.scheduler.now();

    hung.pause();
    awaitOwnerOtherThan(hung);

    assertThat(world.scheduler.now() - began).isLessThan(millis(3500));
  }

  @Test
  void aVoterThatIsWellReplacesASilentOwnerAtOnceThoughTheOthersHaveStalled() {
    givenTheNextInLineHasStalled();
    a.pause();
    pass(millis(400));
    a.resume();
    pass(millis(500));
    assertThat(owner()).isSameAs(a);
    assertThat(a.node().orElseThrow().replicator().probationNanosLeft()).isPositive();

    a.pause();
    pass(settings.silenceNanos() + millis(50));

    assertThat(status(b).serving()).isTrue();
  }

  @Test
  void passingOverANodeThatHasStalledCostsATakeoverNoTime() {
    givenTheNextInLineHasStalled();

    a.kill();
    pass(millis(30));

    assertThat(status(b).serving()).isTrue();
    itEndsWell();
  }

  @Test
  void aNodeThatHasStalledClaimsAtOnceIfItsLogIsTheBest() {
    givenTheNextInLineHasStalled();
    Withheld lag = withhold(to(b).and(entries()));
    String hold = hold(a, 14);

    a.kill();
    lag.stop();
    pass(millis(30));

    assertThat(status(c).serving()).isTrue();
    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void aNodeThatHasStalledClaimsSoonIfTheOtherCannot() {
    givenTheNextInLineHasStalled();
    loseCoordinator(b);

    a.kill();
    pass(settings.deferenceNanos() + millis(50));

    assertThat(status(c).serving()).isTrue();
    itEndsWell();
  }

  @Test
  void anOwnerDeclinesAProposalThatWasMadeBeforeItsSuccessorStalled() {
    givenTwelveShards();
    Withheld proposals = withhold(any(Message.HandOver.class));
    stall(b);
    pass(seconds(12));
    assertThat(proposals.frames).isNotEmpty();
    stall(b);

    proposals.release();
    pass(seconds(1));

    assertThat(ownedBy(b)).isZero();
    itEndsWell();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeavingOwnerTurnsToANodeThatHasStalledOnlyIfItMust(boolean must) {
    givenTheNextInLineHasStalled();
    if (must) {
      loseCoordinator(b);
    }

    a.node().orElseThrow().post(node -> node.replicator().handOverAll());
    pass(seconds(2));

    assertThat(status(must ? c : b).serving()).isTrue();
    itEndsWell();
  }

  @Test
  void aLeavingOwnerTriesASteadyVoterOnlyOnceBeforeOneThatHasStalled() {
    givenReplicas(3);
    stall(b);
    loseCoordinator(c);
    List<Frame> invitations = overhear(any(Message.TimeoutNow.class));

    a.node().orElseThrow().post(node -> node.replicator().handOverAll());
    await(() -> status(b).serving());

    assertThat(invitations).extracting(Frame::to).containsExactly(c.id(), b.id());
    itEndsWell();
  }

  @Test
  void noShardPausesForANodeThatIsLeaving() {
    givenTwelveShards();
    pass(seconds(12));
    List<Frame> invitations = overhear(any(Message.TimeoutNow.class).and(to(c)));

    c.node().orElseThrow().post(node -> node.replicator().handOverAll());
    pass(seconds(5));

    assertThat(ownedBy(c)).isZero();
    assertThat(invitations).isEmpty();
  }

  @Test
  void aNodeIsGivenNoShardUntilItHasWarmedUp() {
    givenTwelveShards();
    restart(c);
    c.node().orElseThrow().post(node -> node.replicator().setWarmingUp(true));
    pass(seconds(20));
    assertThat(ownedBy(c)).isZero();

    c.node().orElseThrow().post(node -> node.replicator().setWarmingUp(false));
    pass(seconds(5));

    assertThat(ownedBy(c)).isGreaterThanOrEqualTo(3);
    itEndsWell();
  }

  @Test
  void aSlowStartIsNoStall() {
    givenReplicas(3);
    c.kill();
    c.drive().stall();
    c.start();
    pass(seconds(1));
    assertThat(c.node()).isEmpty();

    c.drive().carryOn();
    pass(seconds(1));

    assertThat(c.node().orElseThrow().replicator().probationNanosLeft()).isZero();
    itEndsWell();
  }

  @Test
  void starvationDoesNotCutAPauseShort() {
    givenReplicas(3);
    NodeProcess process = c.node().orElseThrow();
    Runnable wake = c.pause();
    Runnable feed = c.starve(millis(100));
    var ran = new AtomicBoolean();
    process.post(_ -> ran.set(true));

    pass(seconds(1));
    feed.run();
    pass(seconds(1));
    assertThat(ran).isFalse();

    wake.run();
    await(ran::get);
    itEndsWell();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Layout.LONG_SESSION_NANOS})
  void seedsDifferInWhetherAStarvedNodeIsEverAbsent(long session) {
    assertThat(LongStream.rangeClosed(1, 20).mapToObj(seed -> Layout.draw(new Dice(seed))))
        .anyMatch(layout -> layout.sessionNanos() == session);
    sessionNanos = session;
    givenReplicas(3);
    Roster whole = world.cluster.coordinator().roster();

    Runnable feed = c.starve(settings.silenceNanos());
    boolean missed =
        world.scheduler.runUntil(
            () -> !world.cluster.coordinator().roster().equals(whole), seconds(20));

    assertThat(missed).isEqualTo(session == 0);
    feed.run();
    itEndsWell();
  }

  private void givenTwelveShards() {
    shards = 12;
    givenReplicas(3);
    pass(seconds(12));
    assertThat(machines()).extracting(this::ownedBy).containsOnly(4L);
  }

  private void givenTheNextInLineHasStalled() {
    givenReplicas(3);
    assertThat(record().electors()).containsExactly(a.id(), c.id(), b.id());
    stall(c);
  }

  private void stall(Machine machine) {
    machine.pause();
    pass(seconds(1));
    machine.resume();
    pass(millis(500));
  }

  private long ownedBy(Machine machine) {
    return world.cluster.coordinator().records().stream()
        .filter(record -> world.cluster.candidateOf(record.shard()).orElseThrow() == machine)
        .count();
  }

  private long ownerChanges() {
    return world.cluster.coordinator().records().stream().mapToLong(ShardMetadata::epoch).sum();
  }
}
