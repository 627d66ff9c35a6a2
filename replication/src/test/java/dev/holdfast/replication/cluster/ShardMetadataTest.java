package dev.holdfast.replication.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardMetadataTest {
  private static final Peer OWNER = new Peer(new NodeId("a"), 1, 1);
  private static final Fork FORK = new Fork(new LogPoint(1, 9), 2);
  private static final ShardMetadata FIRST = ShardMetadata.initial(0, List.of(OWNER.replica()));
  private static final ShardMetadata FORKED = FIRST.claimedBy(OWNER).claimedBy(OWNER).noting(FORK);

  @Test
  void aRecordReadsBackWithOrWithoutForksAndAWaiver() {
    for (ShardMetadata record : List.of(FIRST, FORKED, afterALoss(FIRST), afterALoss(FORKED))) {
      var out = new Encoder();
      record.write(out);
      var in = new Decoder(out.toBytes());

      assertThat(ShardMetadata.read(in)).isEqualTo(record);
      assertThat(in.hasMore()).isFalse();
    }
  }

  @Test
  void forksOutlastALossAndAMoveButNotARebuild() {
    ShardMetadata later = afterALoss(FORKED).claimedBy(OWNER).recovered().planning(FIRST.voters());

    assertThat(later.joint().settled().forks()).containsExactly(FORK);
    assertThat(later.rebuilt(new Generation(1, 1), _ -> true).forks()).isEmpty();
  }

  private static ShardMetadata afterALoss(ShardMetadata record) {
    return record.acceptingLoss(record.voters(), new LogPoint(1, 12));
  }
}
