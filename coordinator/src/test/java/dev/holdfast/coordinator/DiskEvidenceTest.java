package dev.holdfast.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.recovery.Progress;
import org.junit.jupiter.api.Test;

/** Rule D9 keeps its evidence for each disk. */
class DiskEvidenceTest extends CoordinatorFixture {
  @Test
  void aRunOnAnotherDiskLeavesWhatIsKnownOfTheFirst() throws Exception {
    TestNode first = form(1, 3).getFirst();
    Progress onFirst = note(first, 100);
    first.close();

    TestNode second = join(ensemble.connectString(), TestNode.onAnotherDisk("n0"));
    note(second, 7);

    ReplicaId disk = onFirst.run().replica();
    assertThat(second.coordinator.lastRunOn(disk)).contains(onFirst.run());
    assertThat(second.coordinator.progressOn(disk)).contains(onFirst);
  }

  @Test
  void butNothingNewIsStoredWhileANodeMayGoBackToTheLastRelease() throws Exception {
    TestNode first = form(1, 3).getFirst();
    var layout = new ZooKeeperLayout(first.coordinator.settings());
    first.close();
    try (var connection = new EnsembleConnection(ensemble.connectString(), Security.OFF)) {
      connection.retry(znodes -> {
        znodes.put(layout.format(), out -> out.number(6));
        return layout;
      });
    }

    TestNode second = join(ensemble.connectString(), TestNode.onAnotherDisk("n0"));

    assertThat(second.coordinator.lastRunOn(first.registration.self().replica())).isEmpty();
  }

  private static Progress note(TestNode node, long syncedEnd) {
    var progress = new Progress(node.registration.self(), syncedEnd);
    eventually()
        .until(() -> {
          node.coordinator.noteProgress(progress);
          return node.coordinator
              .progressOn(progress.run().replica())
              .filter(progress::equals)
              .isPresent();
        });
    return progress;
  }
}
