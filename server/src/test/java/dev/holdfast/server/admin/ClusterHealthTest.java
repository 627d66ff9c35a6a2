package dev.holdfast.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterHealthTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");
  private static final List<ReplicaId> VOTERS =
      Stream.of(A, B, C).map(node -> new ReplicaId(node, 1)).toList();
  private static final ShardRecord RECORD =
      ShardRecord.initial(0, VOTERS).claimedBy(new Peer(A, 1, 1));

  private final Map<NodeId, List<ReplicaReport>> heard =
      new HashMap<>(
          Map.of(
              A, List.of(new ReplicaReport(RECORD, true, true, true)),
              B, List.of(new ReplicaReport(RECORD, true, false, false)),
              C, List.of(new ReplicaReport(RECORD, true, false, false))));

  @Test
  void aShardIsWholeWhenItsOwnerAndEveryVoterSaySo() {
    assertThat(health(1).underReplicatedShards()).isZero();
    assertThat(health(1).unservedShards()).isZero();
  }

  @Test
  void aShardThatNobodyMentionsIsNotWhole() {
    assertThat(health(3).underReplicatedShards()).isEqualTo(2);
    assertThat(health(3).unservedShards()).isEqualTo(2);
  }

  @Test
  void aSilentVoterCountsThoughItsOwnerHasNotMissedItYet() {
    heard.remove(C);

    assertThat(health(1).underReplicatedShards()).isOne();
    assertThat(health(1).nodes())
        .extracting(ClusterHealth.Node::up)
        .containsExactly(true, true, false);
  }

  @Test
  void anUntrustedVoterCountsThoughItsOwnerHasNotHeardYet() {
    heard.put(C, List.of(new ReplicaReport(RECORD, false, false, false)));

    assertThat(health(1).underReplicatedShards()).isOne();
  }

  @Test
  void aDeposedOwnersWordCountsForNothing() {
    ShardRecord newer = RECORD.claimedBy(new Peer(B, 1, 1));
    heard.put(B, List.of(new ReplicaReport(newer, true, false, false)));

    assertThat(health(1).underReplicatedShards()).isOne();
    assertThat(health(1).unservedShards()).isOne();
  }

  private ClusterHealth health(int shards) {
    var members = VOTERS.stream().map(v -> new Member(v, "zone", Member.State.ACTIVE)).toList();
    return ClusterHealth.of(members, shards, heard);
  }
}
