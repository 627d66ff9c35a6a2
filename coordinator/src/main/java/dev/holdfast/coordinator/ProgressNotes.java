package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.recovery.Progress;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** Keeps each node's latest {@link Progress} (D9), with at most one write under way. */
final class ProgressNotes {
  private final Connection connection;
  private final Layout layout;
  private final RollbackGuard guard;
  private final RewindGuard rewinds;
  private final AtomicBoolean writing = new AtomicBoolean();
  private volatile @Nullable Progress written;
  private volatile LongConsumer keepReceipt = _ -> {};

  ProgressNotes(Connection connection, Layout layout, RollbackGuard guard, RewindGuard rewinds) {
    this.rewinds = rewinds;
    this.guard = guard;
    this.connection = connection;
    this.layout = layout;
  }

  /** How often a node's progress has been written in this generation. It never falls (D7). */
  static long count(Znodes znodes, Layout layout, NodeId node)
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
    if (progress.equals(written) || !writing.compareAndSet(false, true)) {
      return;
    }
    var _ =
        connection
            .ask(znodes -> {
              NodeId node = progress.run().node();
              // A note on top of too few would make up for the lost ones, which are the evidence.
              long notes = guard.vouchedNotes(znodes, node);
              String path = layout.progress(node);
              Op write =
                  notes == 0
                      ? Znodes.create(path, progress::write)
                      : Znodes.replace(path, (int) (notes - 1), progress::write);
              rewinds.beforeSending(progress);
              if (znodes.commit(List.of(write))) {
                rewinds.onConfirmed(progress);
                guard.expectNotes(notes + 1);
                keepReceipt.accept(notes + 1);
                written = progress;
              }
              return progress;
            })
            .whenComplete((_, _) -> writing.set(false));
  }
}
