package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.copy.ReplicaLog;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.message.Message;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A voter's side of a {@link LogFetcher}: it lends its log, or its store, to the candidate. It
 * waits out any gap in a snapshot, since the shard takes no writes meanwhile and so nothing piles
 * up. It sends nothing unasked, so a candidate that has turned elsewhere need not say so.
 */
final class LogServer {
  private final Replica replica;
  private final Host host;
  private final ReplicaLog copy;

  private @Nullable SnapshotSender snapshot;
  private boolean isReading;

  LogServer(Replica replica) {
    this.replica = replica;
    this.host = replica.host;
    this.copy = replica.copy;
  }

  void onFetch(NodeId candidate, Message.Fetch fetch) {
    stop(); // Each attempt begins with this, and has no use for the last one's snapshot.
    ShardLog log = copy.log();
    long epoch = replica.epoch();
    long after = fetch.end().position();
    Consumer<List<Entry>> answer =
        entries ->
            host.send(
                candidate,
                new Message.Tail(
                    replica.shard(), epoch, fetch.end(), log.base().position(), entries));
    if (copy.isInstalling() || !log.contains(fetch.end())) {
      answer.accept(List.of());
    } else if (after >= log.evicted()) {
      answer.accept(log.slice(after, log.end(), host.settings.windowBytes()));
    } else if (!isReading) {
      isReading = true;
      copy.retained().read(after, answer.andThen(_ -> isReading = false));
    }
  }

  /** The store holds only what is committed, so a voter's snapshot is as good as an owner's. */
  void onFetchSnapshot(NodeId candidate, Message.FetchSnapshot fetch) {
    if (snapshot != null) {
      snapshot.repeatOverdue();
    } else if (!copy.isInstalling()) {
      snapshot = new SnapshotSender(replica, candidate, fetch.to(), () -> true, this::stop);
      copy.retained().retainAfter(Math.min(copy.retained().retainAfter(), snapshot.position()));
      snapshot.start();
    }
  }

  void onReceipt(Message.SnapshotReceipt receipt) {
    if (snapshot != null) {
      snapshot.onReceipt(receipt);
    }
  }

  void stop() {
    if (snapshot != null) {
      snapshot.stop();
      snapshot = null;
    }
  }
}
