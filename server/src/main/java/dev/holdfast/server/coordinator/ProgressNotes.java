package dev.holdfast.server.coordinator;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.recovery.Progress;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Keeps each node's latest {@link Progress} (D9), with at most one write under way. */
final class ProgressNotes {
  private final Connection connection;
  private final Layout layout;
  private final AtomicBoolean writing = new AtomicBoolean();
  private volatile @Nullable Progress written;

  ProgressNotes(Connection connection, Layout layout) {
    this.connection = connection;
    this.layout = layout;
  }

  Optional<Progress> read(NodeId node) throws InterruptedException {
    return connection.retry(znodes -> {
      znodes.barrier(layout);
      return znodes.find(layout.progress(node), Progress::read);
    });
  }

  /** A failure is not repeated, since the node offers its progress again before long. */
  void offer(Progress progress) {
    if (progress.equals(written) || !writing.compareAndSet(false, true)) {
      return;
    }
    var _ =
        connection
            .ask(znodes -> {
              znodes.put(layout.progress(progress.run().node()), progress::write);
              written = progress;
              return progress;
            })
            .whenComplete((_, _) -> writing.set(false));
  }
}
