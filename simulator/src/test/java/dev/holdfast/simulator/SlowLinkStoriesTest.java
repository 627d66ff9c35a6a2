package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import dev.holdfast.replication.port.Network;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Machine;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that lose nothing, and carry less than the shard would like. */
class SlowLinkStoriesTest extends Stories {
  /** A little less than {@link #sellFor} needs. */
  private static final int SCARCE_BYTES_PER_SECOND = 2_500;

  private int seats;

  @Test
  void anOwnerOnASlowLinkIsReplacedThoughItsHeartbeatsKeepComing() {
    givenReplicas(3);
    slowDown(SCARCE_BYTES_PER_SECOND, a);

    sellFor(45);

    assertThat(owner()).isNotSameAs(a);
    assertThat(record().epoch()).isEqualTo(2);
    Errand hold = ask(owner(), seats);
    pass(millis(100));
    assertThat(hold.outcome()).isPresent();
    itEndsWell();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 1500, SCARCE_BYTES_PER_SECOND, 3500})
  void thatTakesNoMoreThanFiveSeconds(int bytesPerSecond) {
    givenReplicas(3);
    slowDown(bytesPerSecond, a);

    sellFor(5);

    assertThat(owner()).isNotSameAs(a);
  }

  @Test
  void wordOfItsSlownessDoesNotWaitBehindItsEntries() {
    givenReplicas(3);
    slowDown(SCARCE_BYTES_PER_SECOND / 5, a);

    sellFor(8);

    assertThat(owner()).isNotSameAs(a);
    itEndsWell();
  }

  @Test
  void twoSlowVotersOfFiveAreBothPassedOver() {
    givenReplicas(5);
    Machine heir = world.cluster.machine(record().voters().get(1).node());
    slowDown(SCARCE_BYTES_PER_SECOND, a, heir);

    sellFor(55);

    assertThat(owner()).isNotIn(a, heir);
    assertThat(record().epoch()).isLessThanOrEqualTo(3);
    assertThat(status(owner()).serving()).isTrue();
    itEndsWell();
  }

  /** The frames stand for other shards' long appends, behind which heartbeats wait. */
  @Test
  void anOwnerBehindACrowdedDownlinkIsReplaced() {
    givenReplicas(3);
    var filler = new Message.Load(Collections.nCopies(25_000, new Message.ShardLoad(0, 0)));
    List.of(b, c).forEach(it -> world.cluster.network().throttle(it.id(), a.id(), 25_000));

    for (int step = 0; step < 10; step++) {
      for (Machine follower : List.of(b, c)) {
        var run = follower.node().orElseThrow().replicator().self();
        world
            .cluster
            .network()
            .transmit(
                new Frame(
                    run,
                    a.id(),
                    Network.Lane.LIVE,
                    MessageCodec.encode(filler),
                    world.scheduler.now()));
      }
      sellFor(2);
    }

    assertThat(owner()).isNotSameAs(a);
    itEndsWell();
  }

  @Test
  void aSlowFollowerCostsTheOwnerNothing() {
    givenReplicas(3);
    slowDown(300, b);
    world.cluster.network().throttle(a.id(), b.id(), SCARCE_BYTES_PER_SECOND);

    sellFor(30);

    assertThat(record().epoch()).isEqualTo(1);
  }

  @Test
  void whenEveryNodeIsSlowTheShardDoesNotGoRoundAndRound() {
    givenReplicas(3);
    slowDown(SCARCE_BYTES_PER_SECOND, a, b, c);

    sellFor(90);

    assertThat(record().epoch() - 1).as("takeovers").isLessThanOrEqualTo(2);
    healLinks();
    pass(seconds(60));
    itEndsWell();
  }

  @Test
  void andOnceTheOthersHaveHealedTheyTakeItWithinAMinute() {
    givenReplicas(3);
    slowDown(SCARCE_BYTES_PER_SECOND, a, b, c);
    sellFor(25);
    Machine stillSlow = owner();
    assertThat(stillSlow).isNotSameAs(a);

    healLinks();
    slowDown(SCARCE_BYTES_PER_SECOND, stillSlow);
    sellFor(55);

    assertThat(owner()).isNotSameAs(stillSlow);
    assertThat(status(owner()).serving()).isTrue();
  }

  @Test
  void aWriteThatKeepsTheHeartbeatsWaitingDeposesNobody() {
    givenReplicas(3);
    slowDown(1_000, a, b, c);
    List<Integer> many = IntStream.range(0, 10).boxed().toList();
    long began = world.scheduler.now();

    Errand hold = show.hold(Provider.APPROVED + "x".repeat(100), many, null, true).sendTo(a);

    assertThat(answer(hold).status()).isEqualTo(201);
    assertThat(world.scheduler.now() - began).isGreaterThan(settings.silenceNanos());
    pass(seconds(5));
    assertThat(record().epoch()).isEqualTo(1);
    itEndsWell();
  }

  @Test
  void aCandidateWaitsForATailThatTakesSecondsToArrive() {
    givenReplicas(3);
    b.kill();
    List<String> holds = IntStream.range(0, 40).mapToObj(seat -> hold(a, seat)).toList();
    pass(seconds(1));
    loseCoordinator(c);
    slowDown(4_000, c);
    a.kill();
    restart(b);
    var run = b.node().orElseThrow().replicator().self();

    world.cluster.coordinator().overrule(record().claimedBy(run));

    await(() -> status(b).serving());
    assertThat(holder(b, 39)).isEqualTo(holds.getLast());
    itEndsWell();
  }

  @Test
  void andTurnsToAnotherVoterIfTheLogSourceDiesInTheMiddleOfIt() {
    givenReplicas(3);
    b.kill();
    List<String> holds = IntStream.range(0, 40).mapToObj(seat -> hold(a, seat)).toList();
    pass(seconds(1));
    loseCoordinator(c);
    slowDown(4_000, c);
    a.kill();
    restart(b);
    world
        .cluster
        .coordinator()
        .overrule(record().claimedBy(b.node().orElseThrow().replicator().self()));
    List<Frame> tails = overhear(any(Message.Tail.class));
    await(() -> !tails.isEmpty());
    pass(millis(300));

    c.cutPower();
    a.start();
    pass(seconds(8));

    assertThat(world.cluster.service(0)).isPresent();
    assertThat(holder(b, 39)).isEqualTo(holds.getLast());
    itEndsWell();
  }

  /** Near a multiple of the time between fences, each tail comes just as nobody awaits it. */
  @ParameterizedTest
  @ValueSource(ints = {196, 198, 300, 398, 400})
  void aCandidateCatchesUpFromAVoterThatIsFarAway(int roundTripMillis) {
    givenReplicas(3);
    b.kill();
    List<String> holds = IntStream.range(0, 40).mapToObj(seat -> hold(a, seat)).toList();
    pass(seconds(1));
    loseCoordinator(c);
    world.cluster.network().lengthen(b.id(), c.id(), millis(roundTripMillis / 2));
    world.cluster.network().lengthen(c.id(), b.id(), millis(roundTripMillis / 2));
    a.kill();
    restart(b);
    var run = b.node().orElseThrow().replicator().self();

    world.cluster.coordinator().overrule(record().claimedBy(run));

    await(() -> world.cluster.service(0).isPresent());
    assertThat(record().epoch()).as("the epoch of its first claim").isEqualTo(2);
    assertThat(holder(b, 39)).isEqualTo(holds.getLast());
    itEndsWell();
  }

  @Test
  void aSlowOwnerThatNobodyCanReplaceGoesOnServing() {
    givenReplicas(3);
    loseCoordinator(b, c);
    slowDown(SCARCE_BYTES_PER_SECOND, a);
    sellFor(45);

    healLinks();
    pass(seconds(60)); // Frames that are already queued keep their pace.

    hold(a, seats);
    assertThat(record().epoch()).isEqualTo(1);
    itEndsWell();
  }

  private void slowDown(long bytesPerSecond, Machine... senders) {
    for (Machine sender : senders) {
      machines().stream()
          .filter(other -> other != sender)
          .forEach(
              other -> world.cluster.network().throttle(sender.id(), other.id(), bytesPerSecond));
    }
  }

  /** Buyers go straight to the owner, so that only its entries take up the links. */
  private void sellFor(int seconds) {
    for (int i = 0; i < 8 * seconds; i++) {
      ask(owner(), seats++);
      pass(millis(125));
    }
  }
}
