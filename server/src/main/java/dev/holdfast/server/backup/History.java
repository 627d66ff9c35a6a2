package dev.holdfast.server.backup;

import dev.holdfast.host.folder.TemporaryFolder;
import dev.holdfast.host.thread.Together;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.runtime.backup.file.DamagedFileException;
import dev.holdfast.runtime.backup.read.Archive;
import dev.holdfast.runtime.backup.read.Calendar;
import dev.holdfast.runtime.backup.read.Moment;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.server.bucket.Location;
import dev.holdfast.server.bucket.OpenBucket;
import dev.holdfast.server.bucket.PatientBucket;
import dev.holdfast.server.bucket.Zstandard;
import dev.holdfast.server.store.PinnedStore;
import dev.holdfast.server.store.ScratchStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A cluster's continuous backup, opened by a command. It needs no running cluster. */
public final class History implements AutoCloseable {
  private static final Pattern ID = Pattern.compile("(.+)@([0-9]{1,16})");

  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Location location;
  private final OpenBucket bucket;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("download").daemon().factory());
  private final Archive archive;

  /** Reads some of a moment's shards, once they have been made. */
  public interface Reading<T> {
    T of(Moment moment, ScratchStore store) throws IOException, InterruptedException;
  }

  private History(ClusterFolder folder) {
    location = folder.name();
    bucket = folder.bucket();
    archive = new Archive(bucket, folder.marker(), new Zstandard(), threads);
  }

  /** Returns whether a place holds what {@code holdfast backup} writes, or began to. */
  public static boolean isSnapshot(Location location) {
    return location instanceof Location.Folder(Path path)
        && (Files.exists(path.resolve("backup.json")) || Files.exists(path.resolve("shards")));
  }

  /** Opens a cluster's own folder, or the place that the nodes were given if it has only one. */
  public static History open(Location location) throws IOException {
    return open(location, "");
  }

  /** The same, but of several clusters it takes the one that a backup's id names. */
  public static History open(Location location, String backupId) throws IOException {
    return new History(ClusterFolder.find(location, backupId, Location::open));
  }

  /** The same for a reader that waits: for a bucket that is away, and for the first upload. */
  static History openPatiently(Location location, Consumer<String> notes)
      throws IOException, InterruptedException {
    for (boolean hasTold = false; ; hasTold = true) {
      try {
        return new History(
            ClusterFolder.find(location, "", it -> new PatientBucket(it.open(), notes)));
      } catch (ClusterFolder.NoBackupException none) {
        if (!hasTold) {
          notes.accept("Waiting, since " + none.getMessage() + ".");
        }
        Thread.sleep(PAUSE);
      }
    }
  }

  public Location location() {
    return location;
  }

  public Archive archive() {
    return archive;
  }

  /**
   * Returns the name of the moment that a backup's id stands for, if it is one of this backup's.
   */
  public Optional<Instant> momentOf(String backupId) {
    Matcher id = ID.matcher(backupId);
    return id.matches() && id.group(1).equals(archive.marker().cluster())
        ? Optional.of(Instant.ofEpochMilli(Calendar.nameOf(Long.parseLong(id.group(2)))))
        : Optional.empty();
  }

  /** Returns the moments of an object's shard, for which no other shard's entries are read. */
  public Moments momentsOf(ObjectAddress object) {
    return new Moments(archive, List.of(object.shard(new ShardMap(archive.marker().shards()))));
  }

  /** Describes a moment, or the newest, and checks every file that it needs. It lists no bytes. */
  public Manifest check(@Nullable Instant at) throws IOException {
    Moments moments = Moments.of(archive);
    for (Moment moment = find(moments, at); ; ) {
      try {
        moment.fold((_, _) -> {});
        return manifestOf(
            moment,
            moment.recipes().keySet().stream()
                .map(it -> new Manifest.Shard(it, 0, 0, ""))
                .toList());
      } catch (DamagedFileException damage) {
        moment = moments.without(damage, moment);
      }
    }
  }

  /** Writes a moment, or the newest, into an empty folder as {@code holdfast backup} would have. */
  public Manifest write(@Nullable Instant at, BackupFolder folder)
      throws IOException, InterruptedException {
    folder.create();
    Manifest manifest =
        read(
            Moments.of(archive),
            at,
            (moment, store) -> manifestOf(moment, writeShards(moment, store, folder)));
    folder.finish(manifest);
    return manifest;
  }

  /** Makes the shards that {@code moments} looks at, in the temporary folder, and reads them. */
  public <T> T read(Moments moments, @Nullable Instant at, Reading<T> reading)
      throws IOException, InterruptedException {
    try (var scratch = TemporaryFolder.forCommand()) {
      for (Moment moment = find(moments, at); ; ) {
        try (var store = new ScratchStore(scratch.path().resolve("store"))) {
          requireReadable(moment);
          moment.fold(store::apply);
          return reading.of(moment, store);
        } catch (DamagedFileException damage) {
          moment = moments.without(damage, moment);
        }
      }
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    bucket.close();
  }

  private static Moment find(Moments moments, @Nullable Instant at) throws IOException {
    long nowMillis = System.currentTimeMillis();
    return at == null ? moments.newest(nowMillis) : moments.dated(at.toEpochMilli(), nowMillis);
  }

  private static List<Manifest.Shard> writeShards(
      Moment moment, ScratchStore store, BackupFolder folder)
      throws IOException, InterruptedException {
    var shards = new ConcurrentSkipListMap<Integer, Manifest.Shard>();
    Together.each(
        moment.recipes().entrySet(),
        Runtime.getRuntime().availableProcessors(),
        it ->
            shards.put(
                it.getKey(),
                folder.writeWith(
                    it.getKey(),
                    it.getValue().ordinal(),
                    chunks -> copy(store, it.getKey(), chunks))));
    return List.copyOf(shards.values());
  }

  private static void copy(ScratchStore store, int shard, BackupFolder.Sink chunks)
      throws IOException, InterruptedException {
    try (PinnedStore pinned = store.pin()) {
      for (byte[] from = pinned.holds(shard) ? new byte[0] : null; from != null; ) {
        PinnedStore.Chunk chunk = pinned.readChunk(shard, from, Exports.CHUNK_BYTES);
        chunks.accept(chunk.changes());
        from = chunk.next();
      }
    }
  }

  private Manifest manifestOf(Moment moment, List<Manifest.Shard> shards) throws IOException {
    requireReadable(moment);
    SchemaHistory jars =
        moment.schemas().stream()
            .map(SchemaHistory::decode)
            .reduce(SchemaHistory.EMPTY, SchemaHistory::merge);
    String cluster = archive.marker().cluster();
    String time = Moments.textOf(moment.millis());
    return new Manifest(
        moment.format(),
        cluster + "@" + moment.millis(),
        cluster,
        time,
        time,
        Base64.getEncoder().encodeToString(jars.encode()),
        shards);
  }

  void requireReadable(Moment moment) throws IOException {
    if (moment.format() > Manifest.FORMAT) {
      throw new IOException(
          "%s has format %d, and this version reads only up to %d"
              .formatted(location, moment.format(), Manifest.FORMAT));
    }
  }
}
