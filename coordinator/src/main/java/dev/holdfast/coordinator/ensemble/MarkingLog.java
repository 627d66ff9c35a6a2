package dev.holdfast.coordinator.ensemble;

import dev.holdfast.host.log.Halt;
import java.io.File;
import java.io.IOException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper's log and snapshots, which move a {@link PositionMark} after each sync.
 *
 * <p>A log that was cut back leaves the mark ahead of the disk until the next commit. That errs on
 * the safe side: a restart in between is merely doubted.
 */
final class MarkingLog extends FileTxnSnapLog {
  private static final int SNAPSHOTS_KEPT = 3;

  private final File folder;
  private final PositionMark mark;
  private volatile long appended = -1;
  private volatile boolean stopping;

  MarkingLog(File folder, PositionMark mark) throws IOException {
    super(folder, folder);
    this.folder = folder;
    this.mark = mark;
  }

  /** The server is being stopped, which may cut a write short with nothing wrong on the disk. */
  void expectInterruption() {
    stopping = true;
  }

  @Override
  public boolean append(Request request) throws IOException {
    try {
      boolean logged = super.append(request);
      if (logged) {
        appended = request.getHdr().getZxid();
      }
      return logged;
    } catch (IOException e) {
      throw halt(e);
    }
  }

  @Override
  public void commit() throws IOException {
    long zxid = appended;
    try {
      super.commit();
      reach(zxid);
    } catch (IOException e) {
      throw halt(e);
    }
  }

  @Override
  public void rollLog() throws IOException {
    try {
      super.rollLog();
    } catch (IOException e) {
      throw halt(e);
    }
  }

  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync)
      throws IOException {
    long zxid = tree.lastProcessedZxid;
    File snapshot = super.save(tree, sessions, true);
    reach(zxid);
    PurgeTxnLog.purge(folder, folder, SNAPSHOTS_KEPT);
    return snapshot;
  }

  /**
   * D5. ZooKeeper would hold an election and go on appending behind the torn record, where no
   * restart reads. Even closing the log would write its buffer a second time.
   */
  private IOException halt(IOException failure) {
    if (!stopping) {
      Halt.because("the coordinator's log in " + folder + " cannot be written", failure);
    }
    return failure;
  }

  private void reach(long zxid) {
    mark.move(position -> position.withZxid(Math.max(position.zxid(), zxid)));
  }
}
