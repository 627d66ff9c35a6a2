package dev.holdfast.replication.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ShardMapTest {
  private static final Peer A = new Peer(new NodeId("a"), 1, 1);
  private static final Peer B = new Peer(new NodeId("b"), 2, 1);
  private static final ShardMetadata FIRST =
      ShardMetadata.initial(0, List.of(A.replica(), B.replica())).claimedBy(A);

  @Test
  void aHigherVersionIsIgnoredUnlessItCanHaveBeenMadeFromTheKnownRecord() {
    var map = new ShardMap(1);
    ShardMetadata known = changed(FIRST.claimedBy(A));
    map.learn(known);

    map.learn(changed(changed(changed(FIRST))));
    map.learn(changed(changed(FIRST.claimedBy(B))));
    assertThat(map.record(0)).isEqualTo(known);

    ShardMetadata later = changed(known.claimedBy(B));
    map.learn(later);
    assertThat(map.record(0)).isEqualTo(later);
  }

  @Test
  void aSnapshotKeepsItsRecordsWhileTheMapLearnsOthers() {
    var map = new ShardMap(1);
    map.learnFromCoordinator(FIRST);
    ShardMap snapshot = map.snapshot();
    ShardMetadata later = FIRST.claimedBy(B);

    map.learnFromCoordinator(later);

    assertThat(snapshot.record(0)).isEqualTo(FIRST);
    assertThat(snapshot.isVouchedFor(FIRST)).isTrue();
    assertThat(snapshot.isVouchedFor(later)).isFalse();
  }

  private static ShardMetadata changed(ShardMetadata record) {
    return record.planning(List.of());
  }
}
