package dev.holdfast.server.backup;

import dev.holdfast.host.thread.Precedence;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.upload.BackupSettings;
import dev.holdfast.runtime.backup.upload.BackupStanding;
import dev.holdfast.runtime.backup.upload.Site;
import dev.holdfast.runtime.node.Node;
import dev.holdfast.server.bucket.Location;
import dev.holdfast.server.bucket.OpenBucket;
import dev.holdfast.server.bucket.Zstandard;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.metrics.Metrics;
import dev.holdfast.server.store.ScratchStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a node's continuous backup its bucket and its threads, and tells operators how it does. */
public final class Uploads implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Uploads.class);
  private static final Duration LOOK = Duration.ofSeconds(1);
  private static final int END_SECONDS_MAX = 3;

  /** By then a node has heard how far the backup reaches, or goes by its note itself. */
  private static final Duration NEW = Duration.ofSeconds(4);

  /** One each for the log, the bases, reading back, and the removal of old files. */
  private static final int THREADS = 4;

  /** Only the node that reads the backup back has them. It queues some dozens of reads at most. */
  private static final int READERS = 64;

  private final Location location;
  private final Loop loop;
  private final Node node;
  private final OpenBucket bucket;
  private final long notedMillis;
  private final long startedNanos = System.nanoTime();
  private final ExecutorService threads = Executors.newFixedThreadPool(THREADS, Uploads::thread);
  private final ThreadPoolExecutor readers =
      new ThreadPoolExecutor(
          READERS, READERS, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), Uploads::thread);
  private volatile BackupStanding standing = new BackupStanding(0, 0, 0, 0, "");
  private volatile long lookedNanos = System.nanoTime();

  /**
   * Has a node that has not started yet upload into the folder named after its cluster. It keeps
   * two notes in {@code data}.
   */
  public Uploads(
      BackupTarget target,
      Path data,
      String cluster,
      Loop loop,
      Node node,
      Supplier<byte[]> schemas) {
    this.loop = loop;
    this.node = node;
    readers.allowCoreThreadTimeOut(true);
    location = target.location().resolve(cluster);
    bucket = target.location().open(cluster);
    bucket.rememberIn(data);
    var note = new TimeFile(data);
    notedMillis = note.found();
    var site =
        new Site(
            cluster,
            bucket,
            note,
            new Zstandard(),
            threads,
            readers,
            ScratchStore::putsOf,
            schemas,
            BackupSettings.keeping(target.retention().toMillis()));
    loop.execute(() -> node.backUpTo(site));
  }

  /** Adds its gauges, and logs its troubles from now on. */
  public void reportTo(Metrics metrics) {
    loop.every(LOOK.toNanos(), this::look);
    log.info("The continuous backup goes to {}", location);
    metrics.gauge(
        "backup_lag_seconds",
        "The age of the newest moment that can be restored from the continuous backup.",
        this::lagSeconds);
    metrics.gauge(
        "backup_shards_without_base",
        "Shards that the continuous backup cannot restore until they have been copied whole.",
        () -> standing.shardsWithoutBase());
    metrics.gauge(
        "backup_failing",
        "1 if the last request to the bucket failed.",
        () -> standing.failure().isEmpty() ? 0 : 1);
    metrics.counter("backup_bytes", "Bytes uploaded.", () -> standing.uploadedBytes());
  }

  /** For a node that is about to stop: waits a little for all that it has saved to be uploaded. */
  public void flush(Duration patience) throws InterruptedException {
    long beganNanos = System.nanoTime();
    BooleanSupplier isDone = loop.ask(() -> node.shards().backup().flush()).join();
    while (!loop.ask(isDone::getAsBoolean).join()
        && System.nanoTime() - beganNanos < patience.toNanos()) {
      Thread.sleep(20);
    }
  }

  /** The loop must have stopped. */
  @Override
  public void close() {
    threads.shutdownNow();
    readers.shutdownNow();
    bucket.close();
    try {
      var _ = threads.awaitTermination(END_SECONDS_MAX, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void look() {
    BackupStanding now = node.shards().backup().standing().orElse(standing);
    if (now.failure().isEmpty() && !standing.failure().isEmpty()) {
      log.info("The continuous backup to {} works again", location);
    } else if (!now.failure().isEmpty() && standing.failure().isEmpty()) {
      log.warn(
          "The continuous backup to {} is failing, and will keep trying: {}",
          location,
          now.failure());
    }
    standing = now;
    lookedNanos = System.nanoTime();
  }

  /** It goes on growing while the loop, or the whole process, stands still. */
  private double lagSeconds() {
    long overdueNanos = Math.max(0, System.nanoTime() - lookedNanos - LOOK.toNanos());
    BackupStanding last = standing;
    boolean knowsOnlyItsNote =
        last.backup() == 0 && notedMillis > 1 && System.nanoTime() - startedNanos < NEW.toNanos();
    long lagMillis =
        knowsOnlyItsNote
            ? Math.max(last.lagMillis(), System.currentTimeMillis() - Eras.dateOf(notedMillis))
            : last.lagMillis();
    return lagMillis / 1e3 + overdueNanos / 1e9;
  }

  private static Thread thread(Runnable work) {
    return Thread.ofPlatform()
        .name("upload")
        .daemon()
        .unstarted(() -> {
          Precedence.yieldToRequests();
          work.run();
        });
  }
}
