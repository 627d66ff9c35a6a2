package dev.holdfast.server.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store.Apply;
import dev.holdfast.replication.port.Store.Checkpoint;
import dev.holdfast.replication.recovery.FoundDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One run of a node on a real data folder, with blocking calls. Closing it is like a kill. */
final class Run implements AutoCloseable {
  static final String CLUSTER = "cluster-a";
  static final NodeId NODE = new NodeId("n1");
  static final ReplicaId DISK = new ReplicaId(NODE, 7);

  final CompletableFuture<Throwable> stopped = new CompletableFuture<>();
  final DataFolder folder;
  final FoundDisk found;
  final SegmentedLog log;
  private final long number;

  Run(Path path, long number) throws IOException {
    this.number = number;
    folder = DataFolder.open(path, CLUSTER, NODE, Runnable::run, stopped::complete);
    found = folder.takeFound();
    log = folder.startLog(number);
  }

  static FoundDisk inspect(Path path) throws IOException {
    try (var folder = DataFolder.open(path, CLUSTER, NODE, Runnable::run, _ -> {})) {
      return folder.takeFound();
    }
  }

  /** Writes the records in one sync, and returns the offset of the first. */
  long write(byte[]... records) {
    long offset = log.end();
    List.of(records).forEach(log::append);
    await(log::sync);
    return offset;
  }

  /** Checkpoints the log's end, and trims it there. */
  Run checkpoint() {
    await(done -> folder.store().checkpoint(new Checkpoint(number, log.end()), done));
    log.trim(log.end());
    return this;
  }

  void apply(int shard, Changes changes, long position) {
    var apply = new Apply(shard, List.of(changes.toBytes()), new LogPoint(1, position));
    await(done -> folder.store().apply(List.of(apply), done));
  }

  void await(Consumer<Runnable> operation) {
    var done = new CompletableFuture<Void>();
    operation.accept(() -> done.complete(null));
    CompletableFuture.anyOf(done, stopped.thenCompose(CompletableFuture::failedFuture))
        .orTimeout(60, SECONDS)
        .join();
  }

  @Override
  public void close() throws IOException {
    folder.close();
  }
}
