package dev.holdfast.replication.port;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.recovery.Progress;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Keeps the shards' records. Besides answering these calls it offers hints, which may be late or
 * missing: records go to {@code ShardMap.learnFromCoordinator}, and the roster to {@code
 * Replicator.onRoster}.
 *
 * <p>It shows this process a record, or writes one for it, only after it has read the node's note
 * of progress, and the process has not {@linkplain #hasForgotten forgotten} that (D11).
 */
public interface Coordinator {
  /**
   * Replaces the record whose version is one below {@code proposed}'s.
   *
   * <p>An unknown outcome is the implementation's to settle: it repeats the attempt for as long as
   * it takes to get a definite answer, after which no earlier attempt can still succeed.
   *
   * <p>A {@linkplain ShardMetadata#successorIn reseating} is written only if the node's latest run
   * is on that disk. Otherwise the record is written {@linkplain ShardMetadata#unchanged
   * unchanged}: a late request must not take the seat from a disk that has come back (D3).
   *
   * @param settled gets {@code proposed} if that is known to have been written; otherwise the
   *     record as it stands afterwards, whose version is at least {@code proposed}'s
   */
  void compareAndSet(ShardMetadata proposed, Consumer<ShardMetadata> settled);

  /**
   * Notes that this node is about to answer its peers, so that none of its later runs is
   * {@linkplain dev.holdfast.replication.cluster.Registration#isNew new} (D3). It takes as long as
   * it must, and never ends for a run that has been superseded.
   */
  void confirmStart(Runnable done);

  /**
   * Reads a record that is at least as new as any written before this call (so the read follows a
   * write of one's own), however long that takes.
   */
  void readFresh(int shard, Consumer<ShardMetadata> done);

  /** Keeps {@code progress} for the node's next start, if it can. Nothing waits for that. */
  void noteProgress(Progress progress);

  /**
   * Notes {@code progress}, even if it is no news, and calls back once the node has its receipt
   * (D7), however long that takes.
   */
  void fetchReceipt(Progress progress, Runnable done);

  /** Reads any node's last note of progress, as fresh and as patiently as {@link #readFresh}. */
  void readNote(NodeId node, Consumer<Optional<Progress>> done);

  /** Whether a note of this node's is later than any that this process remembers sending. */
  boolean hasForgotten(Progress note);
}
