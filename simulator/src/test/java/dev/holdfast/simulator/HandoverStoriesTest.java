package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A handover costs little, and the coordinator may die at any step of one. */
class HandoverStoriesTest extends Stories {
  @Test
  void aHandoverRepeatsNoRequestAndKeepsNoneWaitingLong() {
    givenReplicas(3);
    long repeatsBefore = world.story.countOf(Moment.REQUEST_CARRIED_OVER);
    var holds = new ArrayList<Errand>();
    for (int seat = 0; seat < 300; seat++) {
      if (seat == 100) {
        handOverTo(b);
      }
      holds.add(ask(machines().get(seat % 3), seat));
      pass(millis(1) / 4);
      if (seat >= 100) {
        assertThat(holds.get(seat - 100).outcome()).as("an answer within 25 ms").isPresent();
      }
    }

    assertThat(owner()).isSameAs(b);
    assertThat(holds).allMatch(hold -> answer(hold).status() == 201);
    assertThat(world.story.countOf(Moment.REQUEST_CARRIED_OVER)).isEqualTo(repeatsBefore);
    itEndsWell();
  }

  @Test
  void theOwnerGoesOnIfTheCoordinatorDiesBeforeTheClaim() {
    givenReplicas(3);
    handOverTo(b);
    awaitNext(Moment.HANDOVER);
    loseCoordinator(a, b, c);

    long began = world.scheduler.now();
    String hold = hold(c, 14);

    assertThat(world.scheduler.now() - began).isLessThan(millis(100));
    assertThat(owner()).isSameAs(a);
    itEndsWell();
    assertThat(holder(b, 14)).isEqualTo(hold);
  }

  @Test
  void theSuccessorServesIfTheCoordinatorDiesBeforeTellingItThatItWon() {
    givenReplicas(3);
    handOverTo(b);
    awaitNext(Moment.HANDOVER);
    loseCoordinator(b);
    pass(millis(10));

    claimLandsFor(b);
    loseCoordinator(a, c);

    long began = world.scheduler.now();
    pass(millis(10));
    hold(c, 14);
    assertThat(world.scheduler.now() - began).isLessThan(millis(100));
    assertThat(status(b).serving()).isTrue();
    itEndsWell();
  }

  @Test
  void aLateClaimByASuccessorThatHasFallenBehindNeedsNoSecondOne() {
    givenReplicas(3);
    handOverTo(b);
    awaitNext(Moment.HANDOVER);
    loseCoordinator(b);
    Withheld lag = withhold(to(b).and(entries()));
    List<String> holds = List.of(hold(a, 14), hold(a, 15));

    claimLandsFor(b);
    loseCoordinator(a, c);
    lag.stop();

    await(() -> status(b).serving());
    assertThat(List.of(holder(c, 14), holder(c, 15))).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void aLeavingOwnerTurnsToAnotherVoterIfTheFirstCannotClaim() {
    givenReplicas(3);
    loseCoordinator(b);

    a.node().orElseThrow().post(node -> node.replicator().handOverAll());
    pass(seconds(2));

    assertThat(status(c).serving()).isTrue();
    itEndsWell();
  }

  private void handOverTo(Machine successor) {
    a.node().orElseThrow().post(node -> node.replicator().handOver(0, successor.id()));
  }

  private void claimLandsFor(Machine claimant) {
    var run = claimant.node().orElseThrow().replicator().self();
    world.cluster.coordinator().overrule(record().claimedBy(run));
  }
}
