package dev.holdfast.coordinator.ensemble;

import java.io.IOException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * Loads a copy of ZooKeeper's data, and refuses one with a hole in its log (D5). ZooKeeper itself
 * takes a file that was cut short for a torn write, and goes on with the next.
 */
final class EnsembleReplay {
  private final FileTxnSnapLog log;
  private long last = -1;
  private boolean hasHole;

  private EnsembleReplay(FileTxnSnapLog log) {
    this.log = log;
  }

  /** Returns the last transaction, or -1 if there is no data. */
  static long of(FileTxnSnapLog log) throws IOException {
    return new EnsembleReplay(log).run();
  }

  private long run() throws IOException {
    var tree = new DataTree();
    // Numbers cannot show that the end of an epoch is missing, but the next one's digests do.
    tree.addDigestWatcher(_ -> hasHole = true);
    long end = log.restore(tree, new ConcurrentHashMap<>(), (it, _, _) -> follow(it.getZxid()));
    if (hasHole) {
      throw new IOException("transactions are missing from the middle of its log");
    }
    return end;
  }

  private void follow(long zxid) {
    last = Math.max(last, log.getLastSnapshotInfo().zxid);
    hasHole |= zxid > last + 1 && ZxidUtils.getCounterFromZxid(zxid) > 1;
    last = Math.max(last, zxid);
  }
}
