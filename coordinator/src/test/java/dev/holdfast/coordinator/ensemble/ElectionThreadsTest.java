package dev.holdfast.coordinator.ensemble;

import static org.apache.zookeeper.server.quorum.QuorumPeer.ServerState.LEADING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.DataOutputStream;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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

  /** After a long cut the kernel sends nothing more on a connection for minutes. */
  @Test
  void membersElectALeaderThoughTheirConnectionsHaveFallenSilent() throws Exception {
    try (var ensemble = new TestEnsemble(folder, 3)) {
      var members = new ArrayList<>(List.of(1, 2, 3));
      members.sort(Comparator.comparing(id -> ensemble.peer(id).getPeerState() == LEADING));
      int leader = members.removeLast();
      for (int id : members) {
        silenceVotesOf(ensemble.peer(id));
      }

      ensemble.stop(leader);

      await()
          .atMost(Duration.ofSeconds(60))
          .pollInSameThread()
          .until(
              () -> members.stream().anyMatch(id -> ensemble.peer(id).getPeerState() == LEADING));
      ensemble.awaitServing();
    }
  }

  @Test
  void theCheckThatRacesWithAClosingConnectionIsOff() throws Exception {
    try (var ensemble = new TestEnsemble(folder, 1)) {
      assertThat(ensemble.peer(1).isMultiAddressReachabilityCheckEnabled()).isFalse();
    }
  }

  private static void silenceVotesOf(MarkingPeer peer) throws ReflectiveOperationException {
    var senders = (Map<?, ?>) Internals.read(peer.getQuorumCnxManager(), "senderWorkerMap");
    await().until(() -> senders.size() == 2);
    for (Object sender : senders.values()) {
      Field stream = sender.getClass().getDeclaredField("dout");
      stream.setAccessible(true);
      stream.set(sender, new DataOutputStream(OutputStream.nullOutputStream()));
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
