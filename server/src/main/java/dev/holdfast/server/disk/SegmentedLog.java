package dev.holdfast.server.disk;

import dev.holdfast.host.thread.Precedence;
import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.port.WriteAheadLog;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/**
 * The write-ahead log on a real disk. The loop only collects records; one thread checksums, writes
 * and syncs them, and whatever arrives during a sync goes into the next.
 */
public final class SegmentedLog implements WriteAheadLog {
  /** Replication's windows keep far below this. A disk that is so far behind has failed. */
  private static final long UNSYNCED_BYTES_MAX = 512 << 20;

  private static final long IDLE = Long.MIN_VALUE;
  private static final Request CLOSE = new Request(List.of(), () -> {});

  private final SegmentPool segments;
  private final LogWriter writer;
  private final Executor loop;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final Thread thread;

  // The loop's.
  private List<byte[]> appended = new ArrayList<>();
  private long end;

  // Written by the log's thread alone.
  private volatile Totals totals = new Totals(0, 0, 0, 0);
  private volatile long syncBeganNanos = IDLE;

  private record Request(List<byte[]> records, Runnable synced) {}

  private record Totals(long syncs, long records, long bytes, long nanos) {}

  SegmentedLog(LogId id, SegmentPool segments, Executor loop, Consumer<Throwable> stopNode)
      throws IOException {
    this.segments = segments;
    this.loop = loop;
    writer = new LogWriter(id, segments);
    thread = Thread.ofPlatform().name("log").daemon().start(() -> run(stopNode));
  }

  @Override
  public void append(byte[] record) {
    Invariant.check(record.length <= Network.FRAME_BYTES_MAX, "a log record is too large");
    appended.add(record);
    end += RecordHeader.BYTES + record.length;
    Invariant.check(end - totals.bytes() <= UNSYNCED_BYTES_MAX, "the disk has stopped syncing");
  }

  @Override
  public long end() {
    return end;
  }

  @Override
  public void sync(Runnable synced) {
    requests.add(new Request(appended, synced));
    appended = new ArrayList<>();
  }

  @Override
  public void trim(long offset) {
    // The byte before the offset stays too, or a log that ends there would be taken for missing.
    segments.releaseBefore(Segment.indexOf(Math.max(0, offset - 1)));
  }

  /** Any thread may ask. */
  public LogCounters counters() {
    Totals now = totals;
    return new LogCounters(
        now.syncs(), now.records(), now.bytes(), now.nanos(), segments.diskBytes());
  }

  /** How long the sync in progress has taken so far, or 0 if there is none. Any thread may ask. */
  public long stalledNanos() {
    long began = syncBeganNanos;
    return began == IDLE ? 0 : System.nanoTime() - began;
  }

  /** Finishes the syncs that were asked for. */
  void close() throws IOException {
    requests.add(CLOSE);
    try (writer) {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private void run(Consumer<Throwable> stopNode) {
    Precedence.carryRequests();
    try {
      boolean open = true;
      long last = System.nanoTime();
      while (open) {
        var batch = new ArrayList<Request>();
        batch.add(requests.take());
        java.util.concurrent.locks.LockSupport.parkNanos(last + dev.holdfast.server.loop.Knobs.gap * 1000 - 50_000 - System.nanoTime());
        last = System.nanoTime();
        requests.drainTo(batch);
        open = !batch.removeIf(request -> request == CLOSE);
        write(batch);
        if (open) {
          loop.execute(() -> batch.forEach(request -> request.synced().run()));
        }
      }
    } catch (Throwable failure) {
      // D5: never retried. The kernel may have dropped the pages, and would then report success.
      stopNode.accept(failure);
    }
  }

  private void write(List<Request> batch) throws IOException {
    var records = new ArrayList<byte[]>();
    batch.forEach(request -> records.addAll(request.records()));
    if (records.isEmpty()) {
      return;
    }
    long began = System.nanoTime();
    syncBeganNanos = began;
    writer.write(records);
    syncBeganNanos = IDLE;
    Totals before = totals;
    totals =
        new Totals(
            before.syncs() + 1,
            before.records() + records.size(),
            writer.end(),
            before.nanos() + System.nanoTime() - began);
  }
}
