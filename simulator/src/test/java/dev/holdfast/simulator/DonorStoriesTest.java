package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy owner has a follower send a snapshot, which then outlasts the owner. */
class DonorStoriesTest extends Stories {
  private final List<String> holds = new ArrayList<>();

  /** The spare has taken a few parts of its snapshot, and the rest are held up. */
  private Withheld givenASpareInTheMiddleOfItsSnapshot() {
    givenSmallBatches();
    givenReplicasAndSpares(3, 1);
    return holdUpTheSparesSnapshot();
  }

  private void givenSmallBatches() {
    settings = Tuning.with(Tuning.with(settings, "windowBytes", 4096L), "batchBytes", 512);
  }

  private Withheld holdUpTheSparesSnapshot() {
    sellUntil(() -> holds.size() == 100);
    Withheld rest =
        withhold(frame ->
            any(Message.SnapshotPart.class).test(frame) && count(Moment.SNAPSHOT_STAGED) >= 2);
    beginMove(b, c, d);
    sellUntil(() -> !rest.frames.isEmpty());
    return rest;
  }

  @Test
  void aBusyOwnerSendsNoPartItself() {
    Withheld rest = givenASpareInTheMiddleOfItsSnapshot();
    assertThat(donor()).isNotSameAs(a);

    rest.release();

    theSpareGetsEveryHoldFromSnapshots(1);
  }

  @Test
  void anOwnerThatIsLargerThanItsFollowersSendsThePartsItself() {
    givenSmallBatches();
    givenMachines(4, 3, 1);
    world.cluster.coordinator().setCapacity(a.id(), 4);
    machines().forEach(Machine::start);
    givenTheShow();

    Withheld rest = holdUpTheSparesSnapshot();
    assertThat(donor()).isSameAs(a);

    rest.release();
    theSpareGetsEveryHoldFromSnapshots(1);
  }

  @ParameterizedTest(name = "to the donor: {0}")
  @ValueSource(booleans = {false, true})
  void theSnapshotOutlastsAHandover(boolean toTheDonor) {
    Withheld rest = givenASpareInTheMiddleOfItsSnapshot();
    Machine heir = toTheDonor == donor().equals(b) ? b : c;

    var run = heir.node().orElseThrow().replicator().self();
    world.cluster.coordinator().overrule(record().claimedBy(run));
    await(() -> status(heir).serving());
    rest.release();

    theSpareGetsEveryHoldFromSnapshots(1);
  }

  @Test
  void theSnapshotOutlastsItsOwnersDeath() {
    Withheld rest = givenASpareInTheMiddleOfItsSnapshot();

    a.kill();
    awaitOwnerOtherThan(a);
    rest.release();

    theSpareGetsEveryHoldFromSnapshots(1);
  }

  @ParameterizedTest(name = "it restarts: {0}")
  @ValueSource(booleans = {false, true})
  void theOwnerStepsInForADonorThatDies(boolean restarts) {
    Withheld rest = givenASpareInTheMiddleOfItsSnapshot();

    if (restarts) {
      restart(donor());
    } else {
      donor().kill();
    }
    rest.release();

    theSpareGetsEveryHoldFromSnapshots(restarts ? 3 : 2);
  }

  @Test
  void theOwnerStepsInForADonorWhosePartsNeverArriveAndThatDonorLetsGo() {
    Withheld rest = givenASpareInTheMiddleOfItsSnapshot();
    Machine donor = donor();

    withhold(from(donor).and(any(Message.SnapshotPart.class)));
    rest.stop();
    await(() -> record().voters().contains(d.replica()));
    pass(settings.repairGraceNanos() + seconds(1));

    assertThat(donor.node().orElseThrow().store().openExports()).isZero();
    theSpareGetsEveryHoldFromSnapshots(2);
  }

  /**
   * The spare takes the parts for its donor's, and has no more use for that transfer after them.
   */
  @Test
  void aDonorThatBecomesTheOwnerAndStartsOverGetsPastALostLastReceipt() {
    settings = settings.withRepair(millis(250), settings.repairBytesPerSecond());
    Withheld rest = givenASpareInTheMiddleOfItsSnapshot();
    Machine heir = donor();
    withhold(any(Message.CopyFrom.class));
    var run = heir.node().orElseThrow().replicator().self();
    world.cluster.coordinator().overrule(record().claimedBy(run));
    pass(seconds(1));
    Withheld lastReceipt =
        withhold(any(Message.SnapshotReceipt.class).and(_ -> count(Moment.SNAPSHOT_INSTALLED) > 0));

    rest.stop();
    await(() -> !lastReceipt.frames.isEmpty());
    lastReceipt.stop();
    pass(seconds(2));

    assertThat(status(d).trust()).isEqualTo(Trust.TRUSTED);
    theSpareGetsEveryHoldFromSnapshots(2);
  }

  private Machine donor() {
    return machines().stream()
        .filter(machine -> machine.node().orElseThrow().store().openExports() > 0)
        .findFirst()
        .orElseThrow();
  }

  private void theSpareGetsEveryHoldFromSnapshots(int most) {
    int end = holds.size() + 20;
    sellUntil(() -> holds.size() == end);
    await(() -> record().voters().contains(d.replica()));
    assertThat(count(Moment.SNAPSHOT_STARTED)).isBetween(1L, (long) most);

    var run = d.node().orElseThrow().replicator().self();
    world.cluster.coordinator().overrule(record().claimedBy(run));
    await(() -> status(d).serving());
    for (int seat = 0; seat < holds.size(); seat++) {
      assertThat(holder(d, seat)).isEqualTo(holds.get(seat));
    }
    itEndsWell();
  }

  private void sellUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      holds.add(hold(owner(), holds.size()));
      pass(millis(5));
    }
  }

  private long count(Moment moment) {
    return world.story.countOf(moment);
  }
}
