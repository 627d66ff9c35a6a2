package dev.holdfast.coordinator.ensemble;

import dev.holdfast.host.log.Halt;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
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

  private final MemberData copy;
  private final File folder;
  private final PositionMark mark;
  private long appended = -1;
  private volatile boolean stopping;

  /** Whether the next transaction begins a file. */
  private boolean isBetweenFiles = true;

  private boolean hasUnsyncedName;

  MarkingLog(MemberData copy, PositionMark mark) throws IOException {
    super(copy.folder().toFile(), copy.folder().toFile());
    this.copy = copy;
    this.folder = copy.folder().toFile();
    this.mark = mark;
  }

  /** The server is being stopped, which may cut a write short with nothing wrong on the disk. */
  void expectInterruption() {
    stopping = true;
  }

  @Override
  public synchronized boolean append(Request request) throws IOException {
    try {
      boolean logged = super.append(request);
      if (logged) {
        appended = request.getHdr().getZxid();
        hasUnsyncedName |= isBetweenFiles;
        isBetweenFiles = false;
      }
      return logged;
    } catch (IOException e) {
      throw halt(e);
    }
  }

  @Override
  public synchronized void commit() throws IOException {
    long zxid = appended;
    try {
      super.commit();
      if (hasUnsyncedName) {
        copy.syncNames();
        hasUnsyncedName = false;
      }
      reach(zxid);
    } catch (IOException e) {
      throw halt(e);
    }
  }

  @Override
  public synchronized void rollLog() throws IOException {
    try {
      super.rollLog();
      isBetweenFiles = true;
    } catch (IOException e) {
      throw halt(e);
    }
  }

  @Override
  public synchronized boolean truncateLog(long zxid) {
    boolean truncated = super.truncateLog(zxid);
    isBetweenFiles = true;
    try {
      copy.sync(); // Otherwise a power cut could bring back what a leader has discarded.
    } catch (IOException e) {
      throw new UncheckedIOException(halt(e));
    }
    return truncated;
  }

  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync)
      throws IOException {
    long zxid = tree.lastProcessedZxid;
    File snapshot = super.save(tree, sessions, true);
    copy.syncNames();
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

  private void reach(long zxid) throws IOException {
    mark.move(position -> position.withZxid(Math.max(position.zxid(), zxid)));
  }
}
