package dev.holdfast.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.recovery.Progress;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A process that is resumed from a snapshot finds a note of its own that it does not remember. */
class RewindGuardTest extends CoordinatorFixture {
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private TestNode node;

  @BeforeEach
  void joinAndNoteSomeProgress() throws Exception {
    form(1, 3);
    node = join(relay.connectString(), TestNode.applicant("n0", 1, Set.of()));
    node.coordinator.onRewound(() -> stopped.complete(true));
    node.coordinator.noteProgress(progress(100));
    eventually().until(() -> noted().isPresent());
  }

  @Test
  void anIdleNodeThatWasRewoundStopsWhenItReconnects() throws Exception {
    node.coordinator.onRollback(_ -> {});
    relay.cut(true);
    writeNote(progress(200));

    relay.cut(false);

    eventually().until(stopped::isDone);
  }

  @Test
  void aRewoundNodeWhoseLogHasGrownSinceIsStillKnownToBeOldAtItsNextStart() throws Exception {
    writeNote(progress(200));

    eventually()
        .until(() -> {
          node.coordinator.noteProgress(progress(300));
          return !noted().orElseThrow().equals(progress(200));
        });

    assertThat(noted()).contains(progress(Long.MAX_VALUE));
    eventually().until(stopped::isDone);
  }

  @Test
  void aRewoundNodeIsNotToldThatItOwnsAShard() throws Exception {
    assertThatAClaimAfterARewindComesToNothing();
  }

  private void assertThatAClaimAfterARewindComesToNothing() throws Exception {
    writeNote(progress(200));

    var claim = node.claim(node.firstRecord());

    eventually().until(() -> stopped.isDone() || claim.isDone());
    assertThat(claim).isNotDone();
    assertThat(node.coordinator.read(0).get().owner()).isNull();
  }

  @Test
  void aNodeThatWasRewoundToBeforeItsFirstNoteIsShownNoRecord() throws Exception {
    node.coordinator.keepReceipts(0, _ -> {});
    assertThatAClaimAfterARewindComesToNothing();
  }

  @Test
  void aNoteThatAPeerReadsShowsWhetherTheNodeWasRewound() throws Exception {
    TestNode peer = join(ensemble.connectString(), "peer");
    Peer self = node.registration.self();
    assertThat(node.coordinator.hasForgotten(readBy(peer))).isFalse();

    writeNote(progress(200));
    assertThat(node.coordinator.hasForgotten(readBy(peer))).isTrue();

    writeNote(new Progress(new Peer(self.node(), self.disk(), self.run() + 1), 1));
    assertThat(node.coordinator.hasForgotten(readBy(peer))).isTrue();
  }

  @Test
  void aNodeThatLosesItsConnectionWhileItWritesNotesIsNotTakenForRewound() throws Exception {
    node.coordinator.onRollback(_ -> {});
    for (int end = 101; end <= 104; end++) {
      Progress next = progress(end);
      node.coordinator.noteProgress(next);
      relay.cut(true);
      relay.cut(false);
      eventually()
          .until(() -> {
            node.coordinator.noteProgress(next);
            return noted().orElseThrow().syncedEnd() >= next.syncedEnd();
          });
    }

    assertThat(node.claim(node.firstRecord()).get().owner()).isEqualTo(node.registration.self());
    assertThat(stopped).isNotDone();
  }

  private Progress readBy(TestNode peer) throws Exception {
    var note = new CompletableFuture<Optional<Progress>>();
    peer.coordinator.readNote(node.id(), note::complete);
    return note.get().orElseThrow();
  }

  private Progress progress(long syncedEnd) {
    return new Progress(node.registration.self(), syncedEnd);
  }

  private Optional<Progress> noted() throws InterruptedException {
    return node.coordinator.progressOn(node.registration.self().replica());
  }

  /** Stands for the same process, between the snapshot and its restore. */
  private void writeNote(Progress progress) throws InterruptedException {
    String path = new ZooKeeperLayout(node.coordinator.settings()).progress(node.id());
    try (var connection = new EnsembleConnection(ensemble.connectString(), Security.OFF)) {
      connection.retry(
          z -> z.commit(List.of(Znodes.replace(path, Znodes.ANY_VERSION, progress::write))));
    }
  }
}
