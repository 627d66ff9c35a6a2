package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Peer;
import java.util.List;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.Stat;

/** Shows that a node has a session, and serves as the publisher whenever that post falls to it. */
record Presence(ZooKeeperLayout layout, Session session) implements EnsembleConnection.Duty {
  @Override
  public void run(Znodes znodes, PathWatch watch) throws KeeperException, InterruptedException {
    while (true) {
      if (occupy(znodes, watch, layout.session(session.self().node()))
          && occupy(znodes, watch, layout.publisher())) {
        Founding.placeShards(znodes, watch, layout);
        new Publisher(znodes, layout).run(watch);
      } else {
        watch.await();
      }
    }
  }

  /** Tries to make an ephemeral znode this session's, and watches it either way. */
  private boolean occupy(Znodes znodes, PathWatch watch, String path)
      throws KeeperException, InterruptedException {
    Peer self = session.self();
    Op create =
        Op.create(
            path, Znodes.encode(session::write), ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
    while (true) {
      try {
        var stat = new Stat();
        Peer holder = Znodes.decode(znodes.zooKeeper().getData(path, watch, stat), Peer::read);
        if (stat.getEphemeralOwner() == znodes.zooKeeper().getSessionId()) {
          return true;
        }
        if (!holder.node().equals(self.node()) || holder.run() > self.run()) {
          return false;
        }
        // This node's own dead session: there is no point in waiting for it to expire.
        znodes.commit(List.of(Op.delete(path, stat.getVersion()), create));
      } catch (KeeperException.NoNodeException _) {
        znodes.commit(List.of(create));
      }
    }
  }
}
