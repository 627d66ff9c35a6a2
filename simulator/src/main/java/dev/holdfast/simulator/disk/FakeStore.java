package dev.holdfast.simulator.disk;

import static dev.holdfast.simulator.core.Promise.NODES_STAY_SOUND;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.simulator.core.Loop;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.core.Story;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store whose operations take effect late, and reach the disk only when they are said to. */
public final class FakeStore implements Store {
  /** Is shown each state that a shard reaches in a store. */
  public interface Inspector {
    void stored(NodeId node, int shard, ShardState state);
  }

  private final StoreReader reader = new Reader();
  private final NodeId node;
  private final DataFolder folder;
  private final Drive drive;
  private final Story story;
  private final Inspector inspector;
  private final Runnable aroundReads;
  private final Drive.Worker worker;
  private final Drive.Worker flusher;
  private final Loop.Source callbacks;
  private final StoreContents visible;
  private final Map<Integer, ShardState> staging = new HashMap<>();
  private boolean checkpointed;
  private int openExports;

  public FakeStore(
      NodeId node,
      DataFolder folder,
      Drive drive,
      Loop loop,
      Story story,
      Inspector inspector,
      Runnable aroundReads) {
    this.aroundReads = aroundReads;
    this.node = node;
    this.folder = folder;
    this.drive = drive;
    this.story = story;
    this.inspector = inspector;
    worker = drive.new Worker(loop);
    flusher = drive.new Worker(loop, true);
    callbacks = loop.newSource();
    visible = folder.readStore();
  }

  public int openExports() {
    return openExports;
  }

  /** For looking at, between steps: its reads take no time, and draw no dice. */
  public StoreReader reader() {
    return reader;
  }

  @Override
  public byte @Nullable [] get(int shard, byte[] key) {
    aroundReads.run();
    byte[] value = reader.get(shard, key);
    aroundReads.run();
    return value;
  }

  @Override
  public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
    aroundReads.run();
    reader.scan(shard, from, to, cursor);
    aroundReads.run();
  }

  @Override
  public void apply(List<Apply> applies, Runnable done) {
    worker.submit(
        1,
        () -> {
          write(contents -> contents.apply(applies));
          applies.forEach(apply -> inspect(apply.shard()));
          callbacks.post(done);
        });
  }

  @Override
  public void checkpoint(Checkpoint checkpoint, Runnable done) {
    NODES_STAY_SOUND.check(
        folder.isSynced(checkpoint), () -> node + " took a checkpoint beyond its synced log");
    worker.submit(1, () -> write(contents -> contents.record(checkpoint)));
    checkpointed = true;
    story.reach(Moment.CHECKPOINT, node, () -> "at offset " + checkpoint.offset());
    flush(done);
  }

  @Override
  public void export(int shard, Consumer<Export> done) {
    worker.submit(
        1,
        () -> {
          ShardState state = visible.shard(shard);
          var export = new FakeExport(shard, state == null ? new ShardState() : state.copy());
          callbacks.post(() -> done.accept(export));
        });
  }

  @Override
  public void clearStaging(int shard) {
    worker.submit(0, () -> staging.remove(shard));
  }

  @Override
  public void stage(int shard, byte[] rows, boolean isLast, Runnable done) {
    NODES_STAY_SOUND.check(!drive.isFull(), () -> node + " staged a snapshot on a full disk");
    worker.submit(
        1,
        () -> {
          staging.computeIfAbsent(shard, _ -> new ShardState()).apply(rows);
          story.reach(Moment.SNAPSHOT_STAGED, node, () -> "a part of shard " + shard);
          callbacks.post(done);
        });
  }

  @Override
  public void isStagingSmall(int shard, Consumer<Boolean> answer) {
    worker.submit(
        0,
        () -> {
          boolean isSmall = 2 * bytesOf(staging.get(shard)) < bytesOf(visible.shard(shard));
          callbacks.post(() -> answer.accept(isSmall));
        });
  }

  @Override
  public long roomBytes() {
    return drive.isFull() ? 0 : Long.MAX_VALUE;
  }

  @Override
  public void install(int shard, LogPoint through, Runnable done) {
    worker.submit(
        1,
        () -> {
          ShardState staged = staging.computeIfAbsent(shard, _ -> new ShardState());
          staging.remove(shard);
          staged.reach(through);
          write(contents -> contents.install(shard, staged));
          story.reach(Moment.SNAPSHOT_INSTALLED, node, () -> "shard " + shard + " at " + through);
          inspect(shard);
        });
    flush(done);
  }

  @Override
  public void drop(int shard, Runnable done) {
    NODES_STAY_SOUND.check(
        checkpointed,
        () -> node + " dropped a copy while a restart would read an earlier run's log");
    worker.submit(
        1,
        () -> {
          staging.remove(shard);
          write(contents -> contents.drop(shard));
          story.reach(Moment.REPLICA_DROPPED, node, () -> "shard " + shard);
        });
    flush(done);
  }

  private static long bytesOf(@Nullable ShardState state) {
    return state == null
        ? 0
        : state.rows().entrySet().stream()
            .mapToLong(row -> row.getKey().length + row.getValue().length)
            .sum();
  }

  private void write(Consumer<StoreContents> operation) {
    operation.accept(visible);
    folder.writeStore(operation);
  }

  private void flush(Runnable done) {
    worker.submit(
        0,
        () -> {
          long writes = folder.storeWrites();
          flusher.submit(
              16,
              () -> {
                folder.flushStore(writes);
                callbacks.post(done);
              });
        });
  }

  private void inspect(int shard) {
    ShardState state = visible.shard(shard);
    if (state != null) {
      inspector.stored(node, shard, state);
    }
  }

  private NavigableMap<byte[], byte[]> values(int shard) {
    ShardState state = visible.shard(shard);
    return (state == null ? new ShardState() : state).values();
  }

  /** Its parts are encoded {@link Changes}. */
  private final class FakeExport implements Export {
    private final int shard;
    private final ShardState unread;
    private boolean closed;

    FakeExport(int shard, ShardState state) {
      this.shard = shard;
      unread = state;
      openExports++;
    }

    @Override
    public LogPoint through() {
      return unread.through();
    }

    @Override
    public void read(int bytesMax, Consumer<Part> done) {
      NODES_STAY_SOUND.check(!closed, () -> node + " read an export that it had closed");
      worker.submit(
          1,
          () -> {
            var puts = new Changes();
            NavigableMap<byte[], byte[]> rows = unread.values();
            while (!rows.isEmpty() && puts.sizeBytes() < Math.max(1, bytesMax)) {
              var row = rows.pollFirstEntry();
              puts.put(row.getKey(), row.getValue());
            }
            var part = new Part(puts.toBytes(), rows.isEmpty());
            story.reach(Moment.SNAPSHOT_READ, node, () -> "a part of shard " + shard);
            callbacks.post(() -> done.accept(part));
          });
    }

    @Override
    public void close() {
      NODES_STAY_SOUND.check(!closed, () -> node + " closed an export twice");
      closed = true;
      openExports--;
    }
  }

  private final class Reader implements StoreReader {
    @Override
    public byte @Nullable [] get(int shard, byte[] key) {
      byte[] value = values(shard).get(key);
      return value == null ? null : value.clone();
    }

    @Override
    public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
      for (var entry : values(shard).tailMap(from, true).entrySet()) {
        if (Arrays.compareUnsigned(entry.getKey(), to) >= 0
            || !cursor.visit(entry.getKey().clone(), entry.getValue().clone())) {
          break;
        }
      }
    }
  }
}
