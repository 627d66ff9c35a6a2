package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.recovery.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.apache.zookeeper.KeeperException;

/**
 * What a node's replicas ask of the coordinator, sent one batch at a time. Whatever gathers during
 * one batch goes into the next, so a slow coordinator gets fewer and larger requests, and never
 * more than one from each node.
 *
 * <p>The queue has no bound of its own: a replica waits for one answer before it asks again.
 */
final class Petitions {
  private static final int BATCH_MAX = 200;

  private final EnsembleConnection connection;
  private final ShardRecords shardRecords;
  private final RollbackGuard guard;
  private final BlockingQueue<Petition> waiting = new LinkedBlockingQueue<>();

  private sealed interface Petition {}

  private record Change(ShardMetadata proposed, Consumer<ShardMetadata> settled)
      implements Petition {}

  private record Read(int shard, Consumer<ShardMetadata> done) implements Petition {}

  private record NoteRead(NodeId node, Consumer<Optional<Progress>> done) implements Petition {}

  private record Answers(
      Map<Integer, ShardMetadata> changed, List<ShardMetadata> read, List<Progress> notes) {
    Optional<Progress> noteOf(NodeId node) {
      return notes.stream().filter(note -> note.run().node().equals(node)).findFirst();
    }
  }

  Petitions(EnsembleConnection connection, ShardRecords shardRecords, RollbackGuard guard) {
    this.guard = guard;
    this.connection = connection;
    this.shardRecords = shardRecords;
    connection.spawn(this::run);
  }

  void compareAndSet(ShardMetadata proposed, Consumer<ShardMetadata> settled) {
    waiting.add(new Change(proposed, settled));
  }

  void readFresh(int shard, Consumer<ShardMetadata> done) {
    waiting.add(new Read(shard, done));
  }

  void readNote(NodeId node, Consumer<Optional<Progress>> done) {
    waiting.add(new NoteRead(node, done));
  }

  private void run() throws InterruptedException {
    while (!Thread.currentThread().isInterrupted()) {
      var batch = new ArrayList<>(List.of(waiting.take()));
      waiting.drainTo(batch, BATCH_MAX - 1);
      send(only(Change.class, batch), only(Read.class, batch), only(NoteRead.class, batch));
    }
  }

  private void send(List<Change> changes, List<Read> reads, List<NoteRead> notes)
      throws InterruptedException {
    EnsembleConnection.Attempt<Answers> attempt = znodes -> ask(znodes, changes, reads, notes);
    // No client waits for a new cluster's first claims, and all of them come at once.
    boolean founding =
        reads.isEmpty()
            && notes.isEmpty()
            && changes.stream().allMatch(change -> change.proposed().version() == 1);
    Answers answers = founding ? connection.retry(attempt) : connection.hurry(attempt);
    for (int i = 0; i < reads.size(); i++) {
      reads.get(i).done().accept(answers.read().get(i));
    }
    notes.forEach(note -> note.done().accept(answers.noteOf(note.node())));
    for (Change change : changes) {
      settle(change, Objects.requireNonNull(answers.changed().get(change.proposed().shard())));
    }
  }

  private Answers ask(Znodes znodes, List<Change> changes, List<Read> reads, List<NoteRead> notes)
      throws KeeperException, InterruptedException {
    if (!changes.isEmpty()) {
      guard.vouchForReads(znodes); // D11: a claim that lands vouches for its claimant.
    }
    var changed =
        shardRecords.compareAndSetAll(znodes, changes.stream().map(Change::proposed).toList());
    if (!reads.isEmpty() || !notes.isEmpty()) {
      znodes.barrier(shardRecords.layout());
    }
    var read = shardRecords.readAll(znodes, reads.stream().map(Read::shard).toList());
    var paths = notes.stream().map(NoteRead::node).distinct().map(shardRecords.layout()::progress);
    var noted = znodes.findAll(paths.toList(), Progress::read);
    guard.vouchForReads(znodes);
    return new Answers(changed, read, noted);
  }

  private ShardMetadata askAlone(Znodes znodes, ShardMetadata proposed)
      throws KeeperException, InterruptedException {
    guard.vouchForReads(znodes);
    ShardMetadata found = shardRecords.compareAndSet(znodes, proposed);
    guard.vouchForReads(znodes);
    return found;
  }

  /** A record that is behind may stay so (D6), so it is seen to apart from the other shards. */
  private void settle(Change change, ShardMetadata found) {
    ShardMetadata proposed = change.proposed();
    if (found.version() >= proposed.version()) {
      change.settled().accept(found);
    } else {
      connection.queue(() -> change.settled().accept(connection.hurry(z -> askAlone(z, proposed))));
    }
  }

  private static <T> List<T> only(Class<T> kind, List<Petition> batch) {
    return batch.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
