package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Peer;
import org.apache.zookeeper.KeeperException;

/** Tells a run when a later one has registered under its name, even if that has gone again. */
record NamesakeWatch(ZooKeeperLayout layout, Peer self, Runnable onDisplaced)
    implements EnsembleConnection.Duty {
  @Override
  public void run(Znodes znodes, PathWatch watch) throws KeeperException, InterruptedException {
    String path = layout.node(self.node());
    while (!znodes.exists(path, watch) || znodes.read(path, Registrant::read).run() <= self.run()) {
      watch.await();
    }
    onDisplaced.run();
  }
}
