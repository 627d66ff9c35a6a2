package dev.holdfast.replication.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ShardMapTest {
  private static final Peer A = new Peer(new NodeId("a"), 1, 1);
  private static final Peer B = new Peer(new NodeId("b"), 2, 1);
  private static final ShardRecord FIRST =
      ShardRecord.initial(0, List.of(A.replica(), B.replica())).claimedBy(A);

  @Test
  void aHigherVersionIsIgnoredUnlessItCanHaveBeenMadeFromTheKnownRecord() {
    var map = new ShardMap(1);
    ShardRecord known = changed(FIRST.claimedBy(A));
    map.learn(known);

    map.learn(changed(changed(changed(FIRST))));
    map.learn(changed(changed(FIRST.claimedBy(B))));
    assertThat(map.record(0)).isEqualTo(known);

    ShardRecord later = changed(known.claimedBy(B));
    map.learn(later);
    assertThat(map.record(0)).isEqualTo(later);
  }

  private static ShardRecord changed(ShardRecord record) {
    return record.planning(List.of());
  }
}
