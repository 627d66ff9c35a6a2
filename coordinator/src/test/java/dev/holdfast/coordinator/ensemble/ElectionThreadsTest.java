package dev.holdfast.coordinator.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ElectionThreadsTest {
  @TempDir Path folder;

  @Test
  void aMemberStillVotesAfterItsSenderHasThrown() throws Exception {
    try (var ensemble = new TestEnsemble(folder, 3)) {
      makeTheReaderThrow(Internals.read(ensemble.peer(1).getElectionAlg(), "sendqueue"));

      awaitAQuorumThatNeedsTheFirst(ensemble);
    }
  }

  @Test
  void andAfterItsReceiverHas() throws Exception {
    try (var ensemble = new TestEnsemble(folder, 3)) {
      makeTheReaderThrow(ensemble.peer(1).getQuorumCnxManager().recvQueue);

      awaitAQuorumThatNeedsTheFirst(ensemble);
    }
  }

  @Test
  void theCheckThatRacesWithAClosingConnectionIsOff() throws Exception {
    try (var ensemble = new TestEnsemble(folder, 1)) {
      assertThat(ensemble.peer(1).isMultiAddressReachabilityCheckEnabled()).isFalse();
    }
  }

  /** Twice, since the thread that takes over must be guarded as well. */
  @SuppressWarnings("unchecked")
  private static void makeTheReaderThrow(Object queue) {
    var votes = (Queue<Object>) queue;
    for (int i = 0; i < 2; i++) {
      votes.offer("not a vote");
    }
  }

  private static void awaitAQuorumThatNeedsTheFirst(TestEnsemble ensemble) throws Exception {
    ensemble.stop(2, 3);
    await().atMost(Duration.ofSeconds(60)).pollInSameThread().until(() -> !ensemble.isAnyServing());
    ensemble.start(2);
    ensemble.awaitServing();
  }
}
