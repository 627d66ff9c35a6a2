package dev.holdfast.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.rebuild.DiskReport;
import dev.holdfast.replication.recovery.Remembered;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.ZKUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The rebuild's dealings with a real ZooKeeper. {@code RebuildTest} has its decisions. */
class RebuildingTest extends CoordinatorFixture {
  private static final List<String> NAMES = List.of("n0", "n1", "n2");
  private static final Duration PATIENT = Duration.ofSeconds(100);

  private final List<Future<ClusterSettings>> waiting = new CopyOnWriteArrayList<>();
  private final List<Generation> promises = new CopyOnWriteArrayList<>();
  private final AtomicInteger reportsMade = new AtomicInteger();
  private volatile boolean slowToPromise;
  private volatile List<String> slowNodes = NAMES;
  private ClusterSettings old = new ClusterSettings("old", 4, 3, 3, "monday", Generation.FIRST);

  @AfterEach
  void stopWaiting() {
    waiting.forEach(node -> node.cancel(true));
  }

  @Test
  void theSettingsComeBackAndNodesJoinWithRunsAndEpochsThatWereNeverUsed() throws Exception {
    // A report of this many records does not fit in one znode.
    old = new ClusterSettings("old", 25_000, 3, 3, "monday", Generation.FIRST);
    NAMES.forEach(name -> awaitRebuild(name, old));

    ClusterSettings rebuilt = rebuild(PATIENT).settings();

    assertThat(rebuilt).isEqualTo(old.in(promises.getLast()));
    assertThat(waiting.getFirst().get()).isEqualTo(rebuilt);
    String servers = ensemble.connectString();
    Registration joined = join(servers, TestNode.applicant("n0", 7, Set.of())).registration;
    assertThat(joined.records()).hasSize(old.shards());
    assertThat(joined.records().getLast().epoch()).isEqualTo(1_000_000_000);
    assertThat(joined.self().run()).isEqualTo(1_000_000_001);
    assertThat(join("new").registration.self().run()).isEqualTo(1_000_000_001);
    assertThatThrownBy(() -> join(servers, TestNode.applicant("unheard-of", 7, Set.of())))
        .hasMessageContaining("took no part in the rebuild");
  }

  @Test
  void aStaleDiskThatReportsFirstDoesNotEndTheWaitForTheOthers() throws Exception {
    awaitRebuild("n0", old);
    var lost = Set.of(new NodeId("n1"), new NodeId("n2"));
    var rebuild =
        meanwhile(() ->
            Rebuilding.run(
                ensemble.connectString(), Security.OFF, Set.of(), lost, Set.of(), PATIENT));
    eventually().until(() -> reportsMade.get() > 0);
    assertThatThrownBy(() -> rebuild.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

    List<String> present = List.of("n3", "n4", "n5");
    present.forEach(name -> awaitRebuild(name, old, present));

    assertThat(rebuild.get().members()).hasSize(6);
  }

  @Test
  void aNodeThatReportedIsAwaitedForItsPromiseThoughNoOtherDiskKnowsIt() throws Exception {
    slowToPromise = true;
    slowNodes = List.of("unknown");
    awaitRebuild("unknown", old);
    var rebuild = meanwhile(() -> rebuild(PATIENT));
    eventually().until(() -> reportsMade.get() > 0);
    assertThatThrownBy(() -> rebuild.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    NAMES.forEach(name -> awaitRebuild(name, old));
    eventually().until(() -> promises.size() == NAMES.size() + 1);
    assertThatThrownBy(() -> rebuild.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

    slowToPromise = false;

    assertThat(rebuild.get().members()).hasSize(NAMES.size() + 1);
  }

  @Test
  void everyDisksSchemasAreInTheCoordinatorBeforeAnyNodeJoins() throws Exception {
    NAMES.forEach(name -> awaitRebuild(name, old));

    rebuild(PATIENT);

    try (var it =
        ZooKeeperCoordinator.connect(ensemble.connectString(), Security.OFF, Runnable::run)) {
      assertThat(it.schemas().read().history().encode()).isEqualTo(historyOf(NAMES).encode());
    }
  }

  @Test
  void soIsTheLatestDeploymentThatAnyDiskKnows() throws Exception {
    NAMES.forEach(name -> awaitRebuild(name, old));

    rebuild(PATIENT);

    try (var it =
        ZooKeeperCoordinator.connect(ensemble.connectString(), Security.OFF, Runnable::run)) {
      assertThat(it.deployments().awaitSurvey().deployment()).isEqualTo(deploymentOn("n1"));
    }
  }

  @Test
  void aRefusedRebuildAsksForNoPromise() {
    Stream.of("n0", "n1").forEach(name -> awaitRebuild(name, old));
    eventually()
        .untilAsserted(() ->
            assertThatThrownBy(() -> rebuild(Duration.ofMillis(500)))
                .hasMessageContaining("no report from [n2]"));

    awaitRebuild("n2", ClusterSettings.ofNewCluster(4, 3, 3));
    assertThatThrownBy(() -> rebuild(PATIENT)).hasMessageContaining("different clusters");
    assertThat(promises).isEmpty();
  }

  @Test
  void aReportFromAnotherBuildIsRefusedByNameBeforeAnyPromise() throws Exception {
    Stream.of("n0", "n1").forEach(name -> awaitRebuild(name, old));
    var rebuild = meanwhile(() -> rebuild(PATIENT));

    try (var connection = new EnsembleConnection(ensemble.connectString(), Security.OFF)) {
      // The mailbox holds a request of nobody's for a moment, so the command's may be the second.
      eventually()
          .until(() ->
              connection.retry(znodes -> {
                var mailbox = new RebuildMailbox(znodes);
                var request = mailbox.awaitRequest(0, new PathWatch()).orElseThrow();
                mailbox.answer(request, new NodeId("n2"), Znodes.encode(_ -> {}));
                return rebuild.isDone();
              }));
    }

    assertThatThrownBy(rebuild::get)
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining("nothing was rebuilt: node n2 reports in format 1");
    assertThat(promises).isEmpty();
  }

  @Test
  void ofTwoRebuildsAtOnceOnlyTheLaterCanFinish() throws Exception {
    slowToPromise = true;
    NAMES.forEach(name -> awaitRebuild(name, old));
    var earlier = meanwhile(() -> rebuild(PATIENT));
    eventually().until(() -> promises.size() == NAMES.size());

    var later = meanwhile(() -> rebuild(PATIENT));
    assertThatThrownBy(earlier::get).hasMessageContaining("has overtaken this one");
    slowToPromise = false;

    assertThat(later.get().settings().generation().number()).isEqualTo(2);
    assertThatThrownBy(() -> rebuild(PATIENT)).hasMessageContaining("already holds cluster old");
  }

  @Test
  void aRunningNodeCountsACoordinatorWithoutItsDataAsOutOfReach() throws Exception {
    ZooKeeperCoordinator node = form(4, 3).getFirst().coordinator;
    assertThat(node.isConnected()).isTrue();

    try (var vandal = new EnsembleConnection(ensemble.connectString(), Security.OFF)) {
      vandal.retry(znodes -> {
        ZKUtil.deleteRecursive(znodes.zooKeeper(), new ZooKeeperLayout(node.settings()).shards());
        return node;
      });
    }

    eventually().until(() -> !node.isConnected());
  }

  private Rebuilding.Outcome rebuild(Duration timeout) throws IOException, InterruptedException {
    return Rebuilding.run(
        ensemble.connectString(), Security.OFF, Set.of(), Set.of(), Set.of(), timeout);
  }

  /** Starts a node whose disk has every shard of a cluster of three. */
  private void awaitRebuild(String name, ClusterSettings settings) {
    awaitRebuild(name, settings, NAMES);
  }

  /** Voters other than the first three came later, so their records are newer. */
  private void awaitRebuild(String name, ClusterSettings settings, List<String> holders) {
    List<ReplicaId> voters = holders.stream().map(RebuildingTest::diskOf).toList();
    List<ShardMetadata> records =
        IntStream.range(0, settings.shards())
            .mapToObj(i -> ShardMetadata.initial(i, voters))
            .map(first -> holders.equals(NAMES) ? first : first.planning(List.of()))
            .toList();
    List<Member> roster =
        voters.stream().map(it -> new Member(it, "z", Member.State.ACTIVE)).toList();
    var self = new Member(diskOf(name), "z", Member.State.ACTIVE);
    var reporter =
        new ZooKeeperCoordinator.Reporter() {
          private Generation promised = Generation.FIRST;

          @Override
          public NodeReport report(Generation asked) {
            reportsMade.incrementAndGet();
            if (asked.number() > promised.number()) {
              promised = asked;
              promises.add(asked);
              eventually().until(() -> !slowToPromise || !slowNodes.contains(name));
            }
            var disk = new DiskReport(self, promised, new Remembered(7, records, roster));
            return new NodeReport(
                disk,
                TestNode.applicant(name, 7, Set.of()).addresses(),
                settings,
                historyOf(List.of(name)),
                List.of(),
                deploymentOn(name));
          }
        };
    String servers = ensemble.connectString();
    waiting.add(
        meanwhile(() -> {
          try (var it =
              ZooKeeperCoordinator.connect(servers, Security.OFF, Runnable::run, reporter)) {
            return it.settings();
          }
        }));
  }

  /** All but n1 have missed a deploy. */
  private static Deployment deploymentOn(String node) {
    long id = node.equals("n1") ? 9 : 4;
    var jar = new Deployment.Jar("app.jar", "digest-of-" + id);
    return new Deployment(
        id, new Deployment.Settled(id, jar, null, false), null, null, Map.of(), null);
  }

  /** A history of jars with these fingerprints, which declare nothing. */
  private static SchemaHistory historyOf(List<String> jars) {
    var out = new Encoder();
    out.list(jars, (jar, _) -> out.text(jar)).list(List.<String>of(), (_, _) -> {});
    return SchemaHistory.decode(out.toBytes());
  }

  private static ReplicaId diskOf(String name) {
    return new ReplicaId(new NodeId(name), TestNode.applicant(name, 0, Set.of()).disk());
  }
}
