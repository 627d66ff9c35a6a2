package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.recovery.Trust;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SpareDisksTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");

  private final Map<NodeId, SpareDisks> nodes = new HashMap<>();
  private int peersLinkVersion = 11;
  private int frames;

  SpareDisksTest() {
    var voters = List.of(new ReplicaId(A, 1), new ReplicaId(B, 2), new ReplicaId(C, 3));
    for (NodeId node : List.of(A, B, C)) {
      var shard =
          new ShardStatus(
              ShardMetadata.initial(0, voters),
              Trust.TRUSTED,
              LogPoint.ORIGIN,
              0,
              node.equals(A),
              List.of(A, B, C),
              false);
      nodes.put(node, new SpareDisks(node, new Wire(node), () -> List.of(shard)));
    }
  }

  @Test
  void anOwnerHasNoMoreRoomThanTheRoomierOfItsTwoFollowers() {
    assertThat(roomOfOwner(1000, 20, 30)).isEqualTo(30);
    assertThat(roomOfOwner(1000, -5, -5)).isZero();
    assertThat(roomOfOwner(1000, -5, 2000)).isEqualTo(1000);
    assertThat(roomOfOwner(10, 2000, 2000)).isEqualTo(10);
  }

  @Test
  void anOwnerThatKeepsFewRefusalsSendsNothing() {
    assertThat(nodes.get(A).review(1000, false)).isEqualTo(1000);
    assertThat(frames).isZero();
  }

  @Test
  void aFollowerOfTheLastReleaseIsNotAsked() {
    peersLinkVersion = 10;

    assertThat(roomOfOwner(1000, 20, 30)).isEqualTo(1000);
    assertThat(frames).isZero();
  }

  private long roomOfOwner(long own, long ofB, long ofC) {
    var _ = nodes.get(B).review(ofB, false);
    var _ = nodes.get(C).review(ofC, false);
    var _ = nodes.get(A).review(own, true);
    return nodes.get(A).review(own, true);
  }

  private final class Wire implements Network {
    private final NodeId from;

    Wire(NodeId from) {
      this.from = from;
    }

    @Override
    public void send(NodeId to, Lane lane, byte[] frame) {
      frames++;
      nodes.get(to).onFrame(from, frame);
    }

    @Override
    public boolean hasRoom(NodeId to) {
      return true;
    }

    @Override
    public boolean speaks(NodeId node, int linkVersion) {
      return peersLinkVersion >= linkVersion;
    }
  }
}
