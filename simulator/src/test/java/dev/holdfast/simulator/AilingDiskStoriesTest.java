package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What replication does with a server's word that a disk is short of room, or hangs. */
class AilingDiskStoriesTest extends Stories {
  @Test
  void repairWaitsUntilTheSpareHasRoom() {
    givenReplicasAndSpares(3, 1);
    beShort(d.id());

    c.destroy();
    pass(settings.repairGraceNanos() + seconds(5));
    assertThat(d.status(0)).isEmpty();

    beShort();
    await(() -> record().voters().contains(d.replica()));
    itEndsWell();
  }

  @Test
  void aMoveIsCalledOffWhenItsNewcomerGetsShort() {
    givenReplicasAndSpares(3, 1);
    var _ = withhold(from(d).and(any(Message.Promise.class)));
    beginMove(a, b, d);
    pass(seconds(1));
    assertThat(record().members()).contains(d.id());

    beShort(d.id());
    pass(seconds(1));

    assertThat(record().members()).doesNotContain(d.id());
    itEndsWell();
  }

  @Test
  void anIdleShardIsNotAtFullStrengthWhileADiskHangs() {
    givenReplicas(3);

    c.node().orElseThrow().replicator().setDiskHung(true);
    pass(seconds(2));
    assertThat(status(a).isAtFullStrength()).isFalse();

    c.node().orElseThrow().replicator().setDiskHung(false);
    itEndsWell();
  }

  private void beShort(NodeId... nodes) {
    a.node().orElseThrow().replicator().giveNoCopiesTo(Set.of(nodes));
  }
}
