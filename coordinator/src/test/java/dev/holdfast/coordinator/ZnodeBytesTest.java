package dev.holdfast.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.release.Build;
import dev.holdfast.replication.cluster.Fork;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.rebuild.DiskReport;
import dev.holdfast.replication.recovery.Progress;
import dev.holdfast.replication.recovery.Remembered;
import dev.holdfast.replication.recovery.StartNote;
import dev.holdfast.replication.wire.Encoder;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What the release 0.1.0 writes to the coordinator. Other bytes need a new format. */
class ZnodeBytesTest {
  private static final Peer PEER = new Peer(new NodeId("n"), 2, 3);
  private static final Member MEMBER = new Member(PEER.replica(), "z", 4, Member.State.DRAINING);
  private static final Generation GENERATION = new Generation(5, 6);
  private static final ShardMetadata RECORD =
      ShardMetadata.initial(7, List.of(PEER.replica()))
          .acceptingLoss(List.of(PEER.replica()), new LogPoint(8, 9))
          .claimedBy(PEER)
          .noting(new Fork(new LogPoint(10, 11), 12))
          .planning(List.of(PEER.replica()));

  @Test
  void theZnodesOfFormatSixDoNotChange() {
    Addresses addresses = TestNode.onAnotherDisk("n").addresses();

    assertThat(
            linesOf(
                RECORD::write,
                new ClusterSettings("c", 8, 3, 4, "b", GENERATION)::write,
                new Registrant(MEMBER, Addresses.UNKNOWN, 5, 6, 7)::writeWithoutMachine,
                addresses::write,
                new Session(PEER, Build.UNRELEASED, "j")::write,
                new Progress(PEER, 4)::write,
                new StartNote(2, 1)::write))
        .isEqualTo(
            """
            07040201016e020301016e0201016e02000608090100010a0b0c
            016308030401620506
            016e02017a0401000000000000050607
            096e2e6578616d706c65d836096e2e6578616d706c65d836096e2e6578616d706c65d836
            016e02030c6265666f726520302e312e3007756e6b6e6f776e01070105016a
            016e020304
            0201
            """);
  }

  @Test
  void norDoesADisksReportOfFormatThree() {
    var remembered = new Remembered(3, List.of(), List.of(MEMBER));

    assertThat(linesOf(new DiskReport(MEMBER, GENERATION, remembered)::write))
        .isEqualTo(
            """
            016e02017a04010506030001016e02017a0401
            """);
  }

  @SafeVarargs
  private static String linesOf(Consumer<Encoder>... writers) {
    var lines = new StringBuilder();
    for (Consumer<Encoder> writer : writers) {
      var out = new Encoder();
      writer.accept(out);
      lines.append(HexFormat.of().formatHex(out.toBytes())).append('\n');
    }
    return lines.toString();
  }
}
