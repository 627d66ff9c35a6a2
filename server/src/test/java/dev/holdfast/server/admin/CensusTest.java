package dev.holdfast.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.port.Network.Lane;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.node.shard.Stage;
import dev.holdfast.server.Mutations;
import dev.holdfast.server.loop.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The asker and its one peer, with the test carrying the frames between them. */
@Timeout(120)
class CensusTest {
  private static final Peer ASKER = new Peer(new NodeId("a"), 1, 1);
  private static final Peer OWNER = new Peer(new NodeId("b"), 1, 1);
  private static final ShardMetadata RECORD =
      ShardMetadata.initial(0, List.of(OWNER.replica())).claimedBy(OWNER);

  private final Loop loop = new Loop("test-loop");
  private final BlockingQueue<byte[]> questions = new LinkedBlockingQueue<>();
  private final BlockingQueue<byte[]> reports = new LinkedBlockingQueue<>();
  private ShardMap map = new ShardMap(1);
  private final Census asker = census(ASKER, questions);
  private final Census owner = census(OWNER, reports);

  private volatile int replicas = 1;
  private int looks;
  private final CompletableFuture<Integer> looksBeforeOtherWork = new CompletableFuture<>();

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void aReportCountsOnlyForTheRoundThatAskedForIt() throws Exception {
    byte[] report = reportOn(asker);
    CompletableFuture<ClusterHealth> next = health();

    // The first copy ends the first round, and the second arrives during the next.
    loop.execute(() -> List.of(report, report).forEach(copy -> asker.onFrame(OWNER, copy)));

    assertThat(next.get().underReplicatedShards()).isOne();
    assertThat(next.get().nodes().getFirst().up()).isFalse();
  }

  @Test
  void aReportThatIsLargerThanAFrameStillArrives() throws Exception {
    var record = new Encoder();
    RECORD.write(record);
    replicas = Network.FRAME_BYTES_MAX / record.toBytes().length;
    byte[] report = reportOn(census(ASKER, questions));

    CompletableFuture<ClusterHealth> health = health();
    loop.execute(() -> asker.onFrame(OWNER, report));

    assertThat(report.length).isLessThan(Network.FRAME_BYTES_MAX);
    assertThat(health.get().underReplicatedShards()).isZero();
  }

  @Test
  void aHandoverAfterTheOwnersReportDoesNotMakeItsShardLookUnserved() throws Exception {
    CompletableFuture<ClusterHealth> health = health();
    byte[] question = questions.take();
    loop.execute(() -> owner.onFrame(ASKER, question));
    byte[] report = reports.take();

    loop.execute(() -> {
      map.learn(RECORD.claimedBy(OWNER));
      asker.onFrame(OWNER, report);
    });

    assertThat(health.get().unservedShards()).isZero();
  }

  @Test
  void aLostQuestionIsAskedAgain() throws Exception {
    asker.take();

    assertThat(questions.take()).isEqualTo(questions.take());
  }

  /** Only a lower bound is timed, so a slow machine cannot fail it. */
  @Test
  void aNodeWithVeryManyShardsHasLongerToReport() throws Exception {
    map = new ShardMap(65_536);
    long beganAtNanos = System.nanoTime();

    census(ASKER, questions).take().get();

    assertThat(Duration.ofNanos(System.nanoTime() - beganAtNanos))
        .isGreaterThan(Duration.ofSeconds(3));
  }

  @Test
  void andDoesOtherWorkWhileItMakesItsReport() throws Exception {
    map = new ShardMap(65_536);
    replicas = 65_536;
    Census large = census(OWNER, reports);
    asker.take();
    byte[] question = questions.take();

    loop.execute(() -> large.onFrame(ASKER, question));

    assertThat(looksBeforeOtherWork.get()).isLessThan(2 * Census.REPLICAS_AT_ONCE);
    reports.take();
    assertThat(loop.ask(() -> looks).get()).isEqualTo(replicas);
  }

  /** Expected to fail. A drain counts only the nodes that are up by this. */
  @Test
  void aNodeWhoseLinkIsOpenIsUpThoughItsReportIsLate() throws Exception {
    assertThat(health().get().nodes().getFirst().up()).as("the known bug is gone").isFalse();
    Assumptions.abort("known bug: journal/healing-many-shards.md");
  }

  @Test
  void aDamagedFrameIsMalformedAtWorst() throws Exception {
    int whole = 0;
    for (int seed = 0; seed < 2000; seed++) {
      CompletableFuture<ClusterHealth> health = health();
      byte[] question = questions.take();
      loop.execute(() -> owner.onFrame(ASKER, question));
      byte[] damaged = Mutations.of(reports.take(), new Random(seed));

      CompletableFuture.runAsync(
              () -> {
                try {
                  asker.onFrame(OWNER, damaged);
                } catch (MalformedException expected) {
                  // Anything else fails the test, as it would halt a node.
                }
                asker.onLinkClosed(OWNER.node());
                questions.clear();
              },
              loop)
          .get();
      whole += 1 - health.get().underReplicatedShards();
    }
    assertThat(whole).as("reports whose damage was harmless").isBetween(1, 1000);
  }

  private CompletableFuture<ClusterHealth> health() {
    return asker.take().thenApply(survey -> ClusterHealth.of(survey, true));
  }

  private byte[] reportOn(Census census) throws InterruptedException {
    census.take();
    byte[] question = questions.take();
    loop.execute(() -> owner.onFrame(ASKER, question));
    return reports.take();
  }

  private ShardStatus look(ShardStatus status) {
    if (looks++ == 0) {
      loop.execute(() -> looksBeforeOtherWork.complete(looks));
    }
    return status;
  }

  private Census census(Peer self, BlockingQueue<byte[]> outbox) {
    var network =
        new Network() {
          @Override
          public void send(NodeId to, Lane lane, byte[] frame) {
            outbox.add(frame);
          }

          @Override
          public boolean hasRoom(NodeId to) {
            return true;
          }
        };
    var member = new Member(OWNER.replica(), "zone", Member.State.ACTIVE);
    var status =
        new ShardStatus(
            RECORD, Trust.TRUSTED, LogPoint.ORIGIN, 0, true, List.of(OWNER.node()), false);
    return new Census(
        loop,
        network,
        self,
        map,
        () -> List.of(member),
        () -> Stream.generate(() -> look(status)).limit(replicas).iterator(),
        _ -> Stage.OPEN);
  }
}
