package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.message.Message;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A show on three small nodes goes on sale unannounced, beside three large ones. */
class HotMoveStoriesTest extends Stories {
  private static final long CROWD_GAP = micros(600);
  private static final int SEATS_WANTED = 200;
  private static final int LAST_SEAT = 999;

  private List<Machine> large;
  private int asked;

  @BeforeEach
  void givenSmallAndLargeNodes() {
    givenMachines(6, 3, 3);
    large = List.of(d, e, f);
    large.forEach(machine -> world.cluster.coordinator().setCapacity(machine.id(), 4));
    machines().forEach(Machine::start);
    givenTheShow();
    pass(seconds(1));
  }

  @Test
  void itMovesToTheLargeNodesWithOneChangeOfOwner() {
    long epoch = record().epoch();

    assertThat(sellUntil(() -> large.contains(owner()), millis(700), CROWD_GAP)).isTrue();
    assertThat(sellUntil(this::isOnLargeNodes, seconds(1), CROWD_GAP)).isTrue();

    long version = record().version();
    assertThat(sellUntil(() -> record().version() > version, seconds(1), CROWD_GAP)).isFalse();
    assertThat(record().epoch()).isEqualTo(epoch + 1);
    itEndsWell();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 40, 70, 100, 130, 160, 190, 220, 250, 280, 310, 340, 370, 400})
  void itMovesAsSoonWheneverInACountOfDemandItsCrowdComes(int millisLater) {
    pass(millis(millisLater));

    assertThat(sellUntil(() -> large.contains(owner()), millis(700), CROWD_GAP)).isTrue();
  }

  @Test
  void aShowThatItsNodesCanCarryStays() {
    long version = record().version();

    assertThat(sellUntil(() -> record().version() > version, seconds(3), 4 * CROWD_GAP)).isFalse();
  }

  @Test
  void theMoveGoesOnWhenItsOwnerDiesHalfWay() {
    Withheld copy = withhold(copyToLargeNode());
    assertThat(sellUntil(() -> !copy.frames.isEmpty(), millis(700), CROWD_GAP)).isTrue();

    a.kill();

    assertThat(sellUntil(() -> large.contains(owner()), seconds(2), CROWD_GAP)).isTrue();
    itEndsWell();
  }

  @Test
  void theLargeOwnerReplacesBothFollowersInOneChange() {
    assertThat(sellUntil(() -> large.contains(owner()), millis(700), CROWD_GAP)).isTrue();
    long changes = world.story.countOf(Moment.CHANGE_SETTLED);

    assertThat(sellUntil(this::isOnLargeNodes, seconds(1), CROWD_GAP)).isTrue();
    assertThat(world.story.countOf(Moment.CHANGE_SETTLED)).isEqualTo(changes + 1);
  }

  @Test
  void aSwampedOwnerLeavesFurtherBuyersToTheLargeNode() {
    Withheld copy = withhold(copyToLargeNode());
    swamp();
    Errand later = ask(b, LAST_SEAT);
    pass(seconds(1));
    assertThat(later.outcome()).isEmpty();

    copy.release();
    assertThat(answer(later).status()).isEqualTo(201);
    assertThat(large).contains(owner());
    itEndsWell();
  }

  @Test
  void anOwnerWhoseCopyTakesLongServesAgainAndDoesNotPauseTwice() {
    withhold(copyToLargeNode());
    swamp();
    Errand later = ask(b, LAST_SEAT);
    pass(millis(1900));
    assertThat(later.outcome()).isPresent();

    swamp();
    assertIsAnsweredAtOnce(ask(b, LAST_SEAT));
    assertThat(owner()).isSameAs(a);
    itEndsWell();
  }

  @Test
  void aSwampedOwnerThatIsNotMovedServesAgainSooner() {
    loseCoordinator(a);
    swamp();
    Errand later = ask(b, LAST_SEAT);
    pass(millis(700));
    assertThat(later.outcome()).isPresent();
  }

  @Test
  void readersWhoSwampAnOwnerSendTheShardToALargerVoterWithoutTheBalancer() {
    move(a, b, d);
    assertThat(owner()).isSameAs(a);
    Withheld acks = withhold(any(Message.Ack.class));
    // Only the owner can answer for a hold. A crowd that reads seats would never reach it.
    IntStream.range(0, 500).forEach(hold -> show.readHold("h" + (hold + 1)).sendTo(b));
    pass(millis(50));
    acks.release();

    pass(millis(100));
    assertThat(owner()).isSameAs(d);
    itEndsWell();
  }

  @Test
  void withNoLargerNodeASwampedOwnerGoesOn() {
    assertThat(sellUntil(this::isOnLargeNodes, seconds(2), CROWD_GAP)).isTrue();
    swamp();
    assertIsAnsweredAtOnce(ask(b, LAST_SEAT));
  }

  @Test
  void largeNodesThatAreStarvedAreLastChoicesButStillReplaceTheSmallFollowers() {
    starve(d);
    starve(e);
    pass(seconds(2));

    assertThat(sellUntil(() -> large.contains(owner()), millis(700), CROWD_GAP)).isTrue();
    assertThat(sellUntil(this::isOnLargeNodes, seconds(1), CROWD_GAP)).isTrue();
    assertThat(owner()).isSameAs(f);
  }

  @Test
  void aSwampedOwnerLeavesEvenIfAllTheLargeNodesAreStarved() {
    large.forEach(HotMoveStoriesTest::starve);
    pass(seconds(2));

    swamp();
    assertThat(sellUntil(this::isOnLargeNodes, seconds(1), CROWD_GAP)).isTrue();
  }

  @Test
  void aStarvedOwnerHandsItsShardToAnEqualOnlyOnceItIsSwamped() {
    assertThat(sellUntil(this::isOnLargeNodes, seconds(2), CROWD_GAP)).isTrue();
    Machine starved = owner();
    long epoch = record().epoch();
    starve(starved);
    assertThat(sellUntil(() -> owner() != starved, seconds(1), CROWD_GAP)).isFalse();

    swamp();
    pass(seconds(1));
    swamp();
    pass(seconds(1));
    assertThat(large).contains(owner());
    assertThat(record().epoch()).isEqualTo(epoch + 1);
    itEndsWell();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aStarvedOwnerHandsOverToWhicheverFollowerKeepsUp(int lagging) {
    assertThat(sellUntil(this::isOnLargeNodes, seconds(2), CROWD_GAP)).isTrue();
    Machine starved = owner();
    List<Machine> followers = large.stream().filter(it -> it != starved).toList();
    Withheld entries = withhold(entries().and(to(followers.get(lagging))));
    sellUntil(() -> false, seconds(4), 4 * CROWD_GAP);

    starve(starved);
    swamp();
    pass(millis(500));

    assertThat(owner()).isSameAs(followers.get(1 - lagging));
    entries.release();
    itEndsWell();
  }

  @Test
  void aStarvedOwnerHandsAQuietShardToTheVoterThatIsNotStarved() {
    starve(b);
    pass(millis(300));
    starve(a);

    assertThat(sellUntil(() -> owner() == c, seconds(1), millis(50))).isTrue();
    itEndsWell();
  }

  @Test
  void aStarvedOwnerShedsNoQuietShardOntoALargeNode() {
    move(a, b, d);
    starve(b);
    pass(millis(300));
    starve(a);

    assertThat(sellUntil(() -> owner() != a, seconds(1), millis(50))).isFalse();
  }

  @Test
  void aNodeThatWasStarvedIsGivenNoShardUntilItHasLongBeenWell() {
    starve(b);
    starve(c);
    pass(millis(300));
    starve(a);
    b.node().orElseThrow().post(node -> node.replicator().setStarved(false));

    long termNanos = settings.probationNanos();
    assertThat(sellUntil(() -> owner() != a, 15 * termNanos, millis(200))).isFalse();
    assertThat(sellUntil(() -> owner() == b, 2 * termNanos, millis(200))).isTrue();
  }

  @Test
  void aSwampedShardStaysIfAllItsVotersAreStarved() {
    assertThat(sellUntil(this::isOnLargeNodes, seconds(2), CROWD_GAP)).isTrue();
    long epoch = record().epoch();
    large.forEach(HotMoveStoriesTest::starve);
    pass(millis(300));

    swamp();
    pass(seconds(1));
    assertThat(record().epoch()).isEqualTo(epoch);
  }

  @Test
  void aQueueThatGrowsSlowlyPausesNothing() {
    Withheld acks = withhold(any(Message.Ack.class));
    sellUntil(() -> false, seconds(1), 4 * CROWD_GAP);
    acks.release();
    assertIsAnsweredAtOnce(ask(b, LAST_SEAT));
  }

  private static void starve(Machine machine) {
    machine.node().orElseThrow().post(node -> node.replicator().setStarved(true));
  }

  private Predicate<Frame> copyToLargeNode() {
    return from(a).and(any(Message.Append.class)).and(to(b).or(to(c)).negate());
  }

  /** The owner has a crowd in hand for a few ticks. */
  private void swamp() {
    Withheld acks = withhold(any(Message.Ack.class));
    sellUntil(() -> false, millis(60), micros(40));
    acks.release();
  }

  private void assertIsAnsweredAtOnce(Errand errand) {
    pass(millis(100));
    assertThat(errand.outcome()).isPresent();
  }

  private boolean isOnLargeNodes() {
    return large.stream().map(Machine::id).toList().containsAll(record().members());
  }

  private boolean sellUntil(BooleanSupplier condition, long nanos, long gapNanos) {
    long until = world.scheduler.now() + nanos;
    while (!condition.getAsBoolean() && world.scheduler.now() < until) {
      ask(machines().get(1 + asked % 5), asked++ % SEATS_WANTED);
      pass(gapNanos);
    }
    return condition.getAsBoolean();
  }
}
