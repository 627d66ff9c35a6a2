package dev.holdfast.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.KeeperException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CompareAndSetTest extends CoordinatorFixture {
  @Test
  void ofRivalClaimsOneWinsAndAllLearnWhich() throws Exception {
    List<TestNode> nodes = form(50, 3);

    for (ShardMetadata record : nodes.getFirst().registration.records()) {
      var claims = nodes.stream().map(node -> node.claim(record)).toList();

      assertThat(claims.stream().map(CompletableFuture::join).distinct())
          .singleElement()
          .satisfies(winner -> assertThat(winner.epoch()).isEqualTo(1));
    }
  }

  @Test
  void claimsThatGatherShareATransactionThoughOneOfThemLoses() throws Exception {
    TestNode rival = form(100, 3).getLast();
    TestNode node = join(relay.connectString(), "spare");
    List<ShardMetadata> records = rival.registration.records();
    ShardMetadata lost = rival.claim(records.get(50)).get();
    relay.requests.set(0);

    var claims = records.stream().map(node::claim).toList();

    assertThat(claims.stream().map(CompletableFuture::join))
        .filteredOn(outcome -> !node.registration.self().equals(outcome.owner()))
        .containsExactly(lost);
    assertThat(relay.requests.get()).isLessThan(records.size() / 2);
  }

  @ParameterizedTest
  @EnumSource
  void anUnknownOutcomeIsSettled(Relay.Loss loss) throws Exception {
    initialise(1, 3);
    TestNode node = joinAll(relay.connectString(), 3).getFirst();
    ShardMetadata proposed = node.firstRecord().claimedBy(node.registration.self());
    relay.lose(loss, "/shards/0");

    assertThat(node.compareAndSet(proposed).get()).isEqualTo(proposed);

    assertThat(relay.sprungTraps).hasValue(1);
    assertThat(node.coordinator.read(0).get()).isEqualTo(proposed);
  }

  @Test
  void aClaimMadeWhileCutOffLosesToOneMadeMeanwhile() throws Exception {
    TestNode rival = form(1, 3).getLast();
    TestNode cutOff = join(relay.connectString(), "n0");
    relay.cut(true);
    var late = cutOff.claim(cutOff.firstRecord());
    ShardMetadata won = rival.claim(rival.claim(rival.firstRecord()).get()).get();

    relay.cut(false);

    assertThat(late.get()).isEqualTo(won);
  }

  @Test
  void aClaimWaitsForAnAbsentEnsembleButAReadFails() throws Exception {
    TestNode node = form(1, 3).getFirst();
    ensemble.stop(1);

    var claim = node.claim(node.firstRecord());
    assertThatThrownBy(() -> node.coordinator.read(0).get())
        .hasCauseInstanceOf(KeeperException.class);
    assertThat(claim).isNotDone();
    ensemble.start(1);

    assertThat(claim.get().owner()).isEqualTo(node.registration.self());
  }

  @Test
  void nothingIsWrittenOverARecordOlderThanOneAlreadySeen() throws Exception {
    TestNode node = form(1, 3).getFirst();
    ensemble.backUp(1);
    ShardMetadata seen = node.claim(node.firstRecord()).get();
    ensemble.stop(1);
    ensemble.restore(1);
    ensemble.reboot(1); // With its mark, the member would refuse to serve.
    ensemble.start(1);
    eventually().ignoreExceptions().until(() -> node.coordinator.read(0).get().version() == 0);

    staysUndone(node.claim(seen));

    assertThat(node.coordinator.read(0).get().version()).isZero();
  }
}
