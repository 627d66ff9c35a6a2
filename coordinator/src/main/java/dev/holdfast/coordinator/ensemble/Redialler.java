package dev.holdfast.coordinator.ensemble;

import java.time.Duration;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;

/**
 * Closes a member's connections for votes while its election gets nowhere, so that the next votes
 * open new ones. ZooKeeper never times them out, and after a long cut the kernel waits for minutes
 * before it sends on them again.
 */
record Redialler(QuorumPeer peer) implements Runnable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Votes are repeated each second, so a sound election is over well before. */
  private static final int PERIODS_MAX = 5;

  @Override
  public void run() {
    try {
      int periods = 0;
      while (!peer.join(PERIOD)) {
        periods = peer.getPeerState() == ServerState.LOOKING ? periods + 1 : 0;
        if (periods == PERIODS_MAX) {
          periods = 0;
          peer.getQuorumCnxManager().softHalt();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
