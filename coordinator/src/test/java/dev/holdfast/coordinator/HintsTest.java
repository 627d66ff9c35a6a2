package dev.holdfast.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HintsTest extends CoordinatorFixture {
  @Test
  void aNodeWithNoShardsLearnsOfEveryClaimAndEveryNode() throws Exception {
    TestNode owner = form(2_500, 3).getFirst();
    TestNode bystander = join("bystander");

    // More than one issue holds.
    var claims = owner.registration.records().stream().map(owner::claim).toList();
    List<ShardMetadata> claimed = claims.stream().map(CompletableFuture::join).toList();
    TestNode newcomer = join("newcomer");

    eventually()
        .until(() -> claimed.stream().allMatch(r -> r.equals(bystander.map.get(r.shard()))));
    eventually().until(() -> bystander.roster.members().containsKey(newcomer.id()));
    assertThat(bystander.coordinator.directory().find(newcomer.id()))
        .map(registrant -> registrant.addresses().peer().getHostString())
        .contains("newcomer.example");
    assertThat(bystander.roster.members().values()).extracting(Member::machine).containsOnly("m");
  }

  @Test
  void anotherNodePublishesOnceThePublisherHasGone() throws Exception {
    var nodes = new ArrayList<>(form(8, 3));
    TestNode bystander = join("bystander");
    NodeId publisher = publisher(bystander);
    nodes.stream().filter(node -> node.id().equals(publisher)).forEach(TestNode::close);
    nodes.removeIf(node -> node.id().equals(publisher));

    ShardMetadata claimed = nodes.getFirst().claim(nodes.getFirst().firstRecord()).get();

    eventually().until(() -> claimed.equals(bystander.map.get(claimed.shard())));
    eventually().until(() -> !bystander.coordinator.directory().hasSession(publisher));
  }

  @Test
  void aNodeHearsOfItsOwnShardsWithoutThePublisher() throws Exception {
    initialise(8, 3);
    var publisher = meanwhile(() -> join(relay.connectString(), "publisher"));
    try (var connection = new EnsembleConnection(ensemble.connectString(), Security.OFF)) {
      connection.await(new ZooKeeperLayout(initialise(8, 3)).publisher());
    }
    List<TestNode> others = joinAll(ensemble.connectString(), 2);
    publisher.get();
    TestNode member = others.getLast();
    TestNode bystander = join("bystander");
    relay.cut(true);

    ShardMetadata claimed = others.getFirst().claim(member.firstRecord()).get();

    eventually().until(() -> claimed.equals(member.map.get(claimed.shard())));
    assertThat(bystander.map.get(claimed.shard())).isNotEqualTo(claimed);
  }

  @Test
  void aNodeWhoseSessionExpiredCatchesUpAndGoesOn() throws Exception {
    TestNode other = form(8, 3).getLast();
    TestNode node = join(relay.connectString(), "spare");
    NodeDirectory seen = other.coordinator.directory();
    eventually().until(() -> seen.hasSession(node.id()));

    relay.cut(true);
    eventually().until(() -> !seen.hasSession(node.id()));
    ShardMetadata missed = other.claim(other.firstRecord()).get();
    relay.cut(false);

    eventually().until(() -> missed.equals(node.map.get(missed.shard())));
    eventually().until(() -> seen.hasSession(node.id()));
    assertThat(node.claim(missed).get().owner()).isEqualTo(node.registration.self());
  }

  @Test
  void aMapOfSixteenThousandShardsCostsANodeFewReadsAndATakeoverFewBytes() throws Exception {
    ClusterSettings settings = initialise(16_000, 1_000);
    try (var connection = new EnsembleConnection(ensemble.connectString(), Security.OFF)) {
      var registry = new Registry(new ZooKeeperLayout(settings));
      for (int i = 1; i < 1_000; i++) {
        var absent = TestNode.applicant("n" + i, 0, Set.of());
        connection.retry(znodes -> registry.register(znodes, absent, 1, _ -> {}));
      }
    }
    TestNode owner = join("n0");

    TestNode bystander = join(relay.connectString(), "bystander");
    eventually().until(() -> bystander.map.size() == 16_000);
    assertThat(bystander.roster.members()).hasSizeGreaterThanOrEqualTo(1_000);
    assertThat(relay.requests.getAndSet(0)).isLessThan(100);
    assertThat(relay.replyBytes.getAndSet(0)).isLessThan(1 << 20);

    var claims = owner.registration.records().stream().limit(16).map(owner::claim).toList();
    List<ShardMetadata> claimed = claims.stream().map(CompletableFuture::join).toList();
    eventually()
        .until(() -> claimed.stream().allMatch(r -> r.equals(bystander.map.get(r.shard()))));
    assertThat(relay.requests.get()).isLessThan(20);
    assertThat(relay.replyBytes.get()).isLessThan(10 << 10);
  }

  @Test
  void aNodeThatKeepsUpNeverReadsTheMapAgainThoughThePublisherChanges() throws Exception {
    var nodes = new ArrayList<>(form(4_000, 3));
    TestNode bystander = join(relay.connectString(), "bystander");
    eventually().until(() -> bystander.map.size() == 4_000);
    long mapBytes = relay.replyBytes.getAndSet(0);
    NodeId publisher = publisher(bystander);
    // Out of the running, since a publisher does read everything.
    relay.cut(true);
    nodes.stream().filter(node -> node.id().equals(publisher)).forEach(TestNode::close);
    nodes.removeIf(node -> node.id().equals(publisher));
    eventually().until(() -> !nodes.getFirst().coordinator.directory().hasSession(publisher));
    relay.cut(false);

    TestNode owner = nodes.getFirst();
    var claims = owner.registration.records().stream().limit(300).map(owner::claim).toList();
    List<ShardMetadata> claimed = claims.stream().map(CompletableFuture::join).toList();

    eventually()
        .until(() -> claimed.stream().allMatch(r -> r.equals(bystander.map.get(r.shard()))));
    assertThat(relay.replyBytes.get()).isLessThan(mapBytes / 2);
  }

  @Test
  void aNodeThatHasMissedMoreIssuesThanAreKeptReadsThePages() throws Exception {
    TestNode owner = form(8, 3).getLast();
    TestNode absentee = join(relay.connectString(), "absentee");
    TestNode witness = join("witness");
    relay.cut(true);

    ShardMetadata first = owner.claim(owner.firstRecord()).get();
    ShardMetadata last = owner.registration.records().getLast();
    for (int issue = 0; issue <= ZooKeeperLayout.ISSUES_KEPT; issue++) {
      ShardMetadata claimed = owner.claim(last).get();
      eventually().until(() -> claimed.equals(witness.map.get(claimed.shard())));
      last = claimed;
    }
    relay.cut(false);

    eventually().until(() -> absentee.map.equals(witness.map));
    assertThat(absentee.map).containsValues(first, last);
  }

  private NodeId publisher(TestNode node) throws Exception {
    String path = new ZooKeeperLayout(node.coordinator.settings()).publisher();
    try (var connection = new EnsembleConnection(ensemble.connectString(), Security.OFF)) {
      return connection.retry(znodes -> znodes.read(path, Peer::read)).node();
    }
  }
}
