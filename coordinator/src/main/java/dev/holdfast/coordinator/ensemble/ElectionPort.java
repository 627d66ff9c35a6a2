package dev.holdfast.coordinator.ensemble;

import java.net.Socket;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;

/** ZooKeeper's connections for elections under TLS, with no handshake on the accepting thread. */
final class ElectionPort extends QuorumCnxManager {
  /** ZooKeeper's default. */
  private static final int DIALLING_THREADS = 20;

  private final Handshakes handshakes;
  private final Object oneAtATime = new Object();

  ElectionPort(QuorumPeer peer, Acquaintances known) {
    super(
        peer,
        peer.getMyId(),
        peer.getView(),
        new NullQuorumAuthServer(),
        new NullQuorumAuthLearner(),
        peer.getTickTime() * peer.getSyncLimit(),
        peer.getQuorumListenOnAllIPs(),
        DIALLING_THREADS,
        /* quorumSaslAuthEnabled= */ false);
    handshakes = new Handshakes(known);
  }

  @Override
  public void receiveConnection(Socket socket) {
    handshakes.begin(socket, this::receiveMember);
  }

  /** Two connections of one member must not replace each other's workers at the same time. */
  private void receiveMember(Socket socket) {
    synchronized (oneAtATime) {
      super.receiveConnection(socket);
    }
  }
}
