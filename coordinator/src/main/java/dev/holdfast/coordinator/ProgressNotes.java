package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.recovery.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** Keeps each node's latest {@link Progress} (D9), with at most one write under way. */
final class ProgressNotes {
  private final EnsembleConnection connection;
  private final ZooKeeperLayout layout;
  private final RollbackGuard guard;
  private final RewindGuard rewinds;
  private final Semaphore writing = new Semaphore(1);

  /** At most one for each shard, and one for each order of an operator. */
  private final BlockingQueue<Runnable> awaitingReceipt = new LinkedBlockingQueue<>();

  private volatile @Nullable Progress latest;
  private volatile @Nullable Progress written;
  private volatile LongConsumer keepReceipt = _ -> {};

  ProgressNotes(
      EnsembleConnection connection,
      ZooKeeperLayout layout,
      RollbackGuard guard,
      RewindGuard rewinds) {
    this.rewinds = rewinds;
    this.guard = guard;
    this.connection = connection;
    this.layout = layout;
    connection.spawn(this::fetchReceipts);
  }

  /** How often a node's progress has been written in this generation. It never falls (D7). */
  static long count(Znodes znodes, ZooKeeperLayout layout, NodeId node)
      throws KeeperException, InterruptedException {
    Stat stat = znodes.zooKeeper().exists(layout.progress(node), false);
    return stat == null ? 0 : stat.getVersion() + 1L;
  }

  /** Gives {@code keep} the {@link #count} after each write. */
  void onWritten(LongConsumer keep) {
    keepReceipt = keep;
  }

  /** A failure is not repeated, since the node offers its progress again before long. */
  void offer(Progress progress) {
    latest = progress;
    if (!progress.equals(written) && writing.tryAcquire()) {
      var _ = connection.ask(this::write).whenComplete((_, _) -> writing.release());
    }
  }

  /** Runs {@code done} once the receipt is kept for a note that was written after this call. */
  void insistOn(Progress progress, Runnable done) {
    latest = progress;
    awaitingReceipt.add(done);
  }

  private void fetchReceipts() throws InterruptedException {
    while (!Thread.currentThread().isInterrupted()) {
      var batch = new ArrayList<>(List.of(awaitingReceipt.take()));
      awaitingReceipt.drainTo(batch);
      writing.acquire();
      try {
        boolean isWritten = false;
        while (!isWritten) {
          isWritten = connection.retry(this::write);
        }
      } finally {
        writing.release();
      }
      batch.forEach(Runnable::run);
    }
  }

  /** Returns false if an earlier attempt has landed meanwhile. */
  private boolean write(Znodes znodes) throws KeeperException, InterruptedException {
    Progress progress = Objects.requireNonNull(latest);
    NodeId node = progress.run().node();
    // A note on top of too few would make up for the lost ones, which are the evidence.
    long notes = guard.vouchedNotes(znodes, node);
    String path = layout.progress(node);
    Op write =
        notes == 0
            ? Znodes.create(path, progress::write)
            : Znodes.replace(path, (int) (notes - 1), progress::write);
    rewinds.beforeSending(progress);
    if (!znodes.commit(List.of(write))) {
      return false;
    }
    rewinds.onConfirmed(progress);
    guard.expectNotes(notes + 1);
    keepReceipt.accept(notes + 1);
    written = progress;
    return true;
  }
}
