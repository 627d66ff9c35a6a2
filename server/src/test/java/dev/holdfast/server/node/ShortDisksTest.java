package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.recovery.Trust;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShortDisksTest {
  private static final int SHARD = 7;
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");

  private final List<NodeId> told = new ArrayList<>();
  private List<NodeId> inSync = List.of(A, B, C);
  private final ShortDisks disks = new ShortDisks(new Wire(), () -> List.of(status(), status()));

  @Test
  void aNodeTellsEachVoterOfItsShardsOnce() {
    disks.announce();

    assertThat(told).containsExactlyInAnyOrder(A, B, C);
  }

  @Test
  void writesAreRefusedOnceNoMajorityHasRoom() {
    disks.onAnnounced(A);
    assertThat(disks.review()).isEmpty();

    disks.onAnnounced(C);
    assertThat(disks.review()).containsExactly(SHARD);
  }

  @Test
  void theRefusalIsKnownBetweenReviewsAndAskingForgetsNothing() {
    disks.onAnnounced(A);
    disks.onAnnounced(C);

    for (int i = 0; i < 100; i++) {
      assertThat(disks.refusing()).containsExactly(SHARD);
    }
  }

  @Test
  void aVoterThatIsDownHasNoRoom() {
    inSync = List.of(A, B);
    disks.onAnnounced(B);

    assertThat(disks.review()).containsExactly(SHARD);
  }

  @Test
  void aShardThatIsOnlyBehindIsNotRefusedForAnotherShardsDisk() {
    inSync = List.of(A);
    disks.onAnnounced(new NodeId("d"));

    assertThat(disks.review()).isEmpty();
  }

  @Test
  void aLostFrameChangesNothingButNodesThatFallSilentHaveRoomAgain() {
    disks.onAnnounced(A);
    disks.onAnnounced(B);
    for (int i = 0; i < 5; i++) {
      assertThat(disks.review()).containsExactly(SHARD);
    }

    assertThat(disks.review()).isEmpty();
  }

  private ShardStatus status() {
    var voters = List.of(new ReplicaId(A, 1), new ReplicaId(B, 2), new ReplicaId(C, 3));
    return new ShardStatus(
        ShardRecord.initial(SHARD, voters), Trust.TRUSTED, LogPoint.ORIGIN, 0, true, inSync, false);
  }

  private final class Wire implements Network {
    @Override
    public void send(NodeId to, Lane lane, byte[] frame) {
      told.add(to);
    }

    @Override
    public boolean hasRoom(NodeId to) {
      return true;
    }
  }
}
