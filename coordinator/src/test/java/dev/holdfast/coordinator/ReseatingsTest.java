package dev.holdfast.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node n2 has come back on a new disk, for which the owner of eight shards wants its seats. */
class ReseatingsTest extends CoordinatorFixture {
  private TestNode owner;
  private TestNode onNewDisk;
  private ReplicaId newDisk;
  private List<ShardMetadata> records;

  @BeforeEach
  void replaceADisk() throws Exception {
    List<TestNode> founders = form(8, 3);
    owner = founders.getFirst();
    records = owner.registration.records();
    stop(founders.getLast());
    onNewDisk = join(ensemble.connectString(), TestNode.onAnotherDisk("n2"));
    newDisk = onNewDisk.registration.self().replica();
  }

  @Test
  void theDiskOfTheLatestRunGetsTheSeats() {
    assertThat(reseatAll()).isEqualTo(records.stream().map(it -> it.reseated(newDisk)).toList());
  }

  @Test
  void aDiskThatHasGoneAgainGetsNone() throws Exception {
    stop(onNewDisk);
    join("n2");

    assertThat(reseatAll()).isEqualTo(records.stream().map(ShardMetadata::unchanged).toList());
  }

  @Test
  void aRefusedRequestStaysRefusedThoughThatDiskReturns() throws Exception {
    stop(onNewDisk);
    TestNode onOldDisk = join("n2");
    ShardMetadata late = records.getFirst().reseated(newDisk);
    ShardMetadata kept = owner.coordinator.write(late).get();
    assertThat(kept).isEqualTo(records.getFirst().unchanged());

    stop(onOldDisk);
    join(ensemble.connectString(), TestNode.onAnotherDisk("n2"));

    assertThat(owner.compareAndSet(late).get()).isEqualTo(kept);
    assertThat(owner.compareAndSet(kept.reseated(newDisk)).get().voters()).contains(newDisk);
  }

  @Test
  void otherChangesDoNotAskWhichDiskANodeHas() throws Exception {
    ShardMetadata claimed = records.getFirst().claimedBy(owner.registration.self());

    assertThat(owner.compareAndSet(claimed).get()).isEqualTo(claimed);
  }

  private List<ShardMetadata> reseatAll() {
    var asked = records.stream().map(it -> owner.compareAndSet(it.reseated(newDisk))).toList();
    return asked.stream().map(CompletableFuture::join).toList();
  }

  /** Another disk may take the name only once the last run's session has ended. */
  private void stop(TestNode node) {
    eventually().until(() -> owner.coordinator.directory().hasSession(node.id()));
    node.close();
    eventually().until(() -> !owner.coordinator.directory().hasSession(node.id()));
  }
}
