package dev.holdfast.server.backup;

import dev.holdfast.host.thread.Precedence;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.node.shard.Cut;
import dev.holdfast.runtime.node.shard.Shards;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.store.PinnedStore;
import dev.holdfast.server.store.PinnedStore.Chunk;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's side of a backup: the three steps of a {@link Cut}, and then the reading. The store is
 * given only committed entries (G4), so nothing else can get into a backup. Whatever an operator's
 * command leaves behind runs out by itself. Any thread may use it.
 */
public final class Exports implements AutoCloseable {
  /** Every part of a shard but its last is about this large. */
  public static final int CHUNK_BYTES = 512 << 10;

  private static final int AT_ONCE_MAX = 4;
  private static final int QUEUED_MAX = 256;
  private static final long HOLD_NANOS_MAX = Duration.ofSeconds(10).toNanos();
  private static final long IDLE_NANOS_MAX = Duration.ofMinutes(1).toNanos();

  private final Loop loop;
  private final Shards shards;
  private final Supplier<PinnedStore> store;
  private final Map<String, Export> exports = new ConcurrentHashMap<>();
  private final ExecutorService reader =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(QUEUED_MAX),
          Exports::readerThread,
          new ThreadPoolExecutor.DiscardPolicy());

  /**
   * The shards that a node will give to a backup.
   *
   * @param epochs by shard, those of earlier clusters included
   */
  public record Held(Map<Integer, Long> epochs) {}

  /**
   * Some of a shard's keys, as puts.
   *
   * @param next the key to read on from, or null after the last
   */
  public record Part(byte[] puts, byte @Nullable [] next) {
    public static Part decode(byte[] bytes) {
      var in = new Decoder(bytes);
      return new Part(in.bytes(), in.flag() ? in.bytes() : null);
    }

    public byte[] encode() {
      var out = new Encoder(puts.length + 64).bytes(puts).flag(next != null);
      return (next == null ? out : out.bytes(next)).toBytes();
    }
  }

  private static final class Export {
    final Cut cut;

    /** For the reader's thread only. */
    @Nullable PinnedStore pinned;

    volatile boolean confirmed;
    volatile long usedAtNanos = System.nanoTime();

    Export(Cut cut) {
      this.cut = cut;
    }
  }

  public Exports(Loop loop, Shards shards, Supplier<PinnedStore> store) {
    this.loop = loop;
    this.shards = shards;
    this.store = store;
  }

  /** Step one. */
  public CompletableFuture<Held> hold(String id) {
    return Polling.on(
        loop,
        () -> {
          if (exports.containsKey(id) || exports.size() >= AT_ONCE_MAX) {
            throw new NotNowException("Too many backups are under way.");
          }
          var export = new Export(shards.cut());
          exports.put(id, export);
          loop.after(HOLD_NANOS_MAX, export.cut::resume);
          endIfIdle(id, export);
          return CompletableFuture.completedFuture(new Held(export.cut.shards()));
        });
  }

  /** Step two. */
  public CompletableFuture<Void> pin(String id) {
    return Polling.on(
            loop,
            () -> {
              Cut cut = holding(id).cut;
              cut.settle();
              return Polling.until(loop, cut::isBroken, cut::isSettled);
            })
        .thenRunAsync(
            () -> {
              Export export = find(id);
              if (export.pinned == null) {
                export.pinned = store.get();
              }
            },
            reader);
  }

  /** Step three. */
  public CompletableFuture<Void> confirm(String id) {
    return Polling.on(
        loop,
        () -> {
          Export export = holding(id);
          export.cut.resume();
          export.cut.confirm();
          return Polling.until(loop, export.cut::isBroken, export.cut::isConfirmed)
              .thenRun(() -> export.confirmed = true);
        });
  }

  /** Reads on from a key. It does not matter any more who owns the shard. */
  public CompletableFuture<Part> read(String id, int shard, byte[] from) {
    return CompletableFuture.supplyAsync(
        () -> {
          Export export = find(id);
          if (!export.confirmed || export.pinned == null || !export.pinned.holds(shard)) {
            throw new NotNowException("That shard is not ready to be read here.");
          }
          export.usedAtNanos = System.nanoTime();
          // What waits for the continuous backup is none of the shard's data.
          byte[] start = new Key(from).min(Layout.UNSENT).bytes();
          Chunk chunk = export.pinned.readChunk(shard, start, Layout.UNSENT.bytes(), CHUNK_BYTES);
          return new Part(chunk.changes(), chunk.next());
        },
        reader);
  }

  /** Lets go of all that a backup holds, at any step. */
  public CompletableFuture<Void> end(String id) {
    return CompletableFuture.runAsync(() -> forget(id), reader);
  }

  @Override
  public void close() {
    reader.close();
    exports.keySet().forEach(this::forget);
  }

  private void forget(String id) {
    Export export = exports.remove(id);
    if (export != null) {
      loop.execute(export.cut::resume);
      if (export.pinned != null) {
        export.pinned.close();
      }
    }
  }

  private void endIfIdle(String id, Export export) {
    if (System.nanoTime() - export.usedAtNanos > IDLE_NANOS_MAX) {
      reader.execute(() -> forget(id));
    } else if (exports.get(id) == export) {
      loop.after(HOLD_NANOS_MAX, () -> endIfIdle(id, export));
    }
  }

  private Export holding(String id) {
    Export export = find(id);
    if (export.cut.isBroken()) {
      throw new NotNowException("A shard has changed hands.");
    }
    if (!export.cut.isHolding()) {
      throw new NotNowException("The other nodes took too long, and messages could not wait.");
    }
    return export;
  }

  private Export find(String id) {
    Export export = exports.get(id);
    if (export == null) {
      throw new NotNowException("The node has restarted, or has given that backup up.");
    }
    return export;
  }

  private static Thread readerThread(Runnable work) {
    return Thread.ofPlatform()
        .name("backup")
        .daemon()
        .unstarted(() -> {
          Precedence.yieldToRequests();
          work.run();
        });
  }
}
