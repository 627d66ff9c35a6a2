package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import dev.holdfast.replication.port.Network.Lane;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The provider approves a charge at once, and the owner dies before it has the answer. */
class LostAnswerStoriesTest extends Stories {
  private BoxOffice brief;
  private String hold;

  @Test
  void theHoldIsPaidThoughItsTimePassesWithNoOwner() {
    givenAnApprovalThatNoNodeHas();
    world.provider.setSteadyDelay(millis(700)); // After 800 ms it would be the known bug below.
    loseCoordinator(b, c);
    pass(seconds(5));

    heal();
    awaitOwnerOtherThan(a);

    assertThat(state()).isEqualTo("paid");
    itEndsWell();
  }

  @Test
  @KnownBug("001-approved-hold-expires")
  void andAlsoIfTheProviderDoesNotSayItAgainInTime() {
    givenAnApprovalThatNoNodeHas();
    world.provider.setFailureRate(1);
    pass(seconds(10));

    assertThat(state()).isEqualTo("paid");
  }

  @Test
  void aBuyerWhoLosesTheHoldThatWayIsRefunded() {
    givenAnApprovalThatNoNodeHas();
    world.provider.setFailureRate(1);
    pass(seconds(10));

    world.provider.setFailureRate(0);

    // The provider's books must show a refund for each hold that has expired.
    itEndsWell();
  }

  @Test
  void theSearchForSuchApprovalsMakesNoOtherHoldExpireLate() {
    limits = withSmallWindows(limits);
    givenReplicas(3);
    brief = world.addShow("brief", 10, 0, 100);
    answer(brief.create(() -> {}).persist());
    world.provider.setFailureRate(1);
    IntStream.range(0, 300).forEach(seat -> hold(b, seat));
    a.kill();
    world.provider.setFailureRate(0);
    world.provider.setExtraDelay(millis(500));
    awaitOwnerOtherThan(a);
    restart(a); // Or the buyer might try only a dead node until the backlog is gone.

    new Reckoning(world).requireTimelyExpiry(brief);
  }

  @Test
  void theBalancerDoesNotMoveAShardWhoseTimerIsWaitingForAnInheritedCall() {
    givenReplicas(3);
    brief = world.addShow("brief", 10, 0, 100);
    answer(brief.create(() -> {}).persist());
    world.provider.setFailureRate(1);
    var request = brief.hold(Provider.UNDECIDED + "ann", List.of(1), null, true).sendTo(b);
    hold = answer(request).json().required("hold").stringValue();
    long due = world.scheduler.now() + millis(100);
    proposeHandoverTo(b);
    awaitOwnerOtherThan(a);
    pass(millis(600));

    proposeHandoverTo(c);

    pass(due + millis(850) - world.scheduler.now());
    assertThat(state()).isEqualTo("expired");
    proposeHandoverTo(c);
    assertThat(awaitOwnerOtherThan(b)).isSameAs(c);
  }

  @Test
  @KnownBug("a-second-handover-made-a-timer-late")
  void norDoesThatTimersWaitBeginAgainWhenTheHeirDies() {
    givenReplicas(3);
    brief = world.addShow("brief", 10, 0, 100);
    answer(brief.create(() -> {}).persist());
    world.provider.setFailureRate(1);
    var request = brief.hold(Provider.UNDECIDED + "ann", List.of(1), null, true).sendTo(b);
    hold = answer(request).json().required("hold").stringValue();
    long due = world.scheduler.now() + millis(100);
    proposeHandoverTo(c);
    awaitOwnerOtherThan(a);
    pass(millis(600));

    c.kill();
    long killed = world.scheduler.now();
    awaitOwnerOtherThan(c);
    long ownerless = world.scheduler.now() - killed;

    pass(due + ownerless + seconds(1) - world.scheduler.now());
    var read = brief.readHold(hold).sendTo(b);
    pass(millis(50));
    assertThat(read.outcome().map(it -> it.json().required("state").stringValue()))
        .as("the hold, after a second with an owner")
        .contains("expired");
  }

  /** As the balancer would, if it ran on the successor's node. */
  private void proposeHandoverTo(Machine successor) {
    byte[] proposal = MessageCodec.encode(new Message.HandOver(record(), successor.id()));
    Peer from = successor.node().orElseThrow().replicator().self();
    world
        .cluster
        .network()
        .deliver(new Frame(from, owner().id(), Lane.LIVE, proposal, world.scheduler.now()));
  }

  private void givenAnApprovalThatNoNodeHas() {
    givenReplicas(3);
    brief = world.addShow("brief", 10, 0, 3_000);
    answer(brief.create(() -> {}).persist());
    var request = brief.hold(Provider.APPROVED + "ann", List.of(1), null, true).sendTo(b);
    await(() -> world.provider.hasCharged("brief", "h1"));
    a.kill();
    hold = answer(request).json().required("hold").stringValue();
  }

  private static Limits withSmallWindows(Limits usual) {
    return new Limits(
        usual.deadlineNanos(),
        usual.burstNanos(),
        usual.queueDelayNanos(),
        usual.objectWaitingBytes(),
        usual.nodeWaitingBytes(),
        usual.objectCacheBytes(),
        usual.nodeCacheBytes(),
        usual.idleNanos(),
        8 << 10,
        usual.nodeWindowBytes(),
        usual.nodeViewBytes(),
        usual.feedFanOut(),
        usual.messageBacklog(),
        usual.keyLifeNanos());
  }

  private String state() {
    return answer(brief.readHold(hold).sendTo(b)).json().required("state").stringValue();
  }
}
