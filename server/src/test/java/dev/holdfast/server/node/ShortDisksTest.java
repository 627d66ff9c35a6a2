package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.recovery.Trust;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ShortDisksTest {
  private static final int SHARD = 7;
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");

  private final List<NodeId> told = new ArrayList<>();
  private List<NodeId> inSync = List.of(A, B, C);
  private Set<Integer> refused = Set.of();
  private final ShortDisks disks = seenFromA(ShortDisks.Degree.SHORT);

  @Test
  void aNodeTellsEachVoterOfItsShardsOnce() {
    disks.announce();

    assertThat(told).containsExactlyInAnyOrder(A, B, C);
  }

  @Test
  void writesAreRefusedOnceNoMajorityHasRoom() {
    disks.onAnnounced(A);
    assertThat(review()).isEmpty();

    disks.onAnnounced(C);
    assertThat(review()).containsExactly(SHARD);
  }

  @Test
  void writesAreRefusedWithoutWaitingForAReviewAndAnnouncementsForgetNothing() {
    disks.onAnnounced(A);
    assertThat(refused).isEmpty();

    for (int i = 0; i < 100; i++) {
      disks.onAnnounced(C);
      assertThat(refused).containsExactly(SHARD);
    }
  }

  @Test
  void aFollowerIsReadyToRefuseIfMostVotersAreShort() {
    inSync = List.of();
    disks.onAnnounced(A);
    assertThat(refused).isEmpty();

    disks.onAnnounced(B);
    assertThat(refused).containsExactly(SHARD);
  }

  @Test
  void aVoterThatIsDownHasNoRoom() {
    inSync = List.of(A, B);
    disks.onAnnounced(B);

    assertThat(review()).containsExactly(SHARD);
  }

  @Test
  void aShardThatIsOnlyBehindIsNotRefusedForAnotherShardsDisk() {
    inSync = List.of(A);
    disks.onAnnounced(new NodeId("d"));

    assertThat(review()).isEmpty();
  }

  @Test
  void aLostFrameChangesNothingButNodesThatFallSilentHaveRoomAgain() {
    disks.onAnnounced(A);
    disks.onAnnounced(B);
    for (int i = 0; i < 5; i++) {
      assertThat(review()).containsExactly(SHARD);
    }

    assertThat(review()).isEmpty();
  }

  @Test
  void anOwnerHoldsItsWritesIfItsOwnDiskIsExhaustedThoughTheOthersHaveRoom() {
    ShortDisks exhausted = seenFromA(ShortDisks.Degree.EXHAUSTED);

    exhausted.onAnnounced(A);

    assertThat(refused).containsExactly(SHARD);
  }

  private ShortDisks seenFromA(ShortDisks.Degree degree) {
    return new ShortDisks(
        degree, A, new Wire(), () -> List.of(status(), status()), shards -> refused = shards);
  }

  private Set<Integer> review() {
    disks.review();
    return refused;
  }

  private ShardStatus status() {
    var voters = List.of(new ReplicaId(A, 1), new ReplicaId(B, 2), new ReplicaId(C, 3));
    boolean serving = !inSync.isEmpty();
    return new ShardStatus(
        ShardMetadata.initial(SHARD, voters),
        Trust.TRUSTED,
        LogPoint.ORIGIN,
        0,
        serving,
        inSync,
        false);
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
