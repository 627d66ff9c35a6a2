package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.recovery.Progress;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * Rule D9 for a node that never restarts: notices that this process was resumed from a snapshot of
 * its machine. It has then forgotten writes that it acknowledged, and still trusts its disk.
 */
final class RewindGuard {
  private final ZooKeeperLayout layout;
  private final CompletableFuture<@Nullable Void> rewound = new CompletableFuture<>();

  /** The log's ends in the notes that were sent since the last that was confirmed. */
  private final Set<Long> unconfirmed = new HashSet<>();

  private long confirmedEnd;
  private volatile @Nullable Peer registered;

  RewindGuard(ZooKeeperLayout layout) {
    this.layout = layout;
  }

  void onRegistered(Peer self) {
    registered = self;
  }

  /** Keeps a note whose reply is lost from passing for a forgotten one. */
  synchronized void beforeSending(Progress note) {
    unconfirmed.add(note.syncedEnd());
  }

  synchronized void onConfirmed(Progress note) {
    confirmedEnd = Math.max(confirmedEnd, note.syncedEnd());
    unconfirmed.removeIf(end -> end <= note.syncedEnd());
  }

  void onRewound(Runnable stop) {
    var _ = rewound.thenRun(stop);
  }

  /**
   * Throws if the coordinator has a note from this run, or a later one, that this process never
   * sent.
   */
  void check(Znodes znodes) throws KeeperException, InterruptedException {
    Peer self = registered;
    if (self == null) {
      return;
    }
    String path = layout.progress(self.node());
    var stat = new Stat();
    Progress noted;
    try {
      noted = Znodes.decode(znodes.zooKeeper().getData(path, false, stat), Progress::read);
    } catch (KeeperException.NoNodeException _) {
      return;
    }
    if (!isForgotten(noted)) {
      return;
    }
    // A later run's note is left as it is. NamesakeWatch stops this process for that run.
    if (noted.run().equals(self)) {
      // The log may have grown past the note since the rewind. No log reaches this one, so the
      // next run finds its disk old whatever its length.
      var unreachable = new Progress(noted.run(), Long.MAX_VALUE);
      if (znodes.commit(List.of(Znodes.replace(path, stat.getVersion(), unreachable::write)))) {
        rewound.complete(null);
      }
    }
    throw new KeeperException.DataInconsistencyException();
  }

  synchronized boolean isForgotten(Progress note) {
    Peer self = Objects.requireNonNull(registered, "join comes first");
    return note.run().equals(self)
        ? note.syncedEnd() > confirmedEnd && !unconfirmed.contains(note.syncedEnd())
        : note.run().run() > self.run();
  }
}
