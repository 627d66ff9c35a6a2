package dev.holdfast.server.disk;

import dev.holdfast.host.folder.FolderLock;
import dev.holdfast.host.folder.FolderRefusedException;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.host.release.Build;
import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.recovery.Reapply;
import dev.holdfast.replication.recovery.RunNote;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.server.store.DamagedStoreException;
import dev.holdfast.server.store.Databases;
import dev.holdfast.server.store.RocksStore;
import dev.holdfast.server.store.StoreCatalog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that one node stores. Whatever state the folder is in, it opens: as the disk it was, with
 * what can be proved of its log, or else as a new disk, which replication then refills (D3). Only a
 * folder that is someone else's, or a machine that cannot write to it, keeps the node from
 * starting.
 */
public final class DataFolder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final String IDENTITY = "identity";
  private static final String STORE = "store";
  private static final String WAL = "wal";
  private static final String ARCHIVE = "archive";
  private static final String SETTINGS = "settings";
  private static final String PROMISE = "promise";
  private static final String RUN_NOTE = "last-run";
  private static final String SET_ASIDE = "set-aside";
  private static final int IDENTITY_BYTES_MAX = 4096;
  private static final long ROOMY_BYTES = 4L << 30;

  private final Path folder;
  private final FolderLock lock;
  private final CheckedFile settings;
  private final CheckedFile promise;
  private final CheckedFile runNote;
  private final Executor loop;
  private final Consumer<Throwable> stopNode;
  private final long salt = RANDOM.nextLong();
  private final long disk;
  private final SegmentPool segments;
  private final FileShelf shelf;
  private final RocksStore store;
  private final FileArchive archive;
  private volatile int format;

  private @Nullable FoundDisk found;
  private @Nullable SegmentedLog log;

  /**
   * Locks the folder, making it if need be, and syncs and reads what it holds. It blocks.
   *
   * @param loop runs the callbacks of the log and the store
   * @param stopNode called from any thread when the disk fails; it must halt the process
   */
  public static DataFolder open(
      Path folder, String clusterId, NodeId node, Executor loop, Consumer<Throwable> stopNode)
      throws IOException {
    return open(folder, clusterId, node, Headroom.freeBytesOf(folder), loop, stopNode);
  }

  static DataFolder open(
      Path folder,
      String clusterId,
      NodeId node,
      LongSupplier freeBytes,
      Executor loop,
      Consumer<Throwable> stopNode)
      throws IOException {
    Folders.create(folder);
    var lock = FolderLock.acquire(folder);
    try {
      var catalog = openStore(folder, clusterId, node, freeBytes.getAsLong());
      return new DataFolder(folder, lock, catalog, loop, stopNode);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  private DataFolder(
      Path folder,
      FolderLock lock,
      StoreCatalog catalog,
      Executor loop,
      Consumer<Throwable> stopNode)
      throws IOException {
    this.folder = folder;
    this.lock = lock;
    format = identity().format();
    this.loop = loop;
    this.stopNode = stopNode;
    settings = new CheckedFile(folder, SETTINGS);
    promise = new CheckedFile(folder, PROMISE);
    runNote = new CheckedFile(folder, RUN_NOTE);
    disk = catalog.disk();
    Path wal = folder.resolve(WAL);
    shelf = new FileShelf(wal.resolve("shelf"));
    var checkpoint = catalog.checkpoint();
    List<Segment> files = Segment.list(wal);
    // The folder itself may be a volume's root, which is not this user's to change.
    for (String name : List.of(STORE, WAL, SET_ASIDE)) {
      Folders.makePrivate(folder.resolve(name));
    }
    if (checkpoint == null) {
      found = new FoundDisk(null, catalog.applied(), List.of(), 0, false);
      segments = new SegmentPool(wal, files, List.of(), stopNode);
    } else {
      var reader = new LogReader(files, new LogId(checkpoint.run(), catalog.logSalt()));
      var tail = reader.read(checkpoint.offset());
      if (tail.damaged()) {
        LOG.warn("The log in {} is damaged at offset {}", wal, tail.end());
      }
      found =
          new FoundDisk(
              checkpoint, catalog.applied(), tail.records(), tail.end(), tail.damaged(), shelf);
      segments = new SegmentPool(wal, files, reader.segments(), stopNode);
    }
    store = new RocksStore(catalog, salt, loop, stopNode);
    var headroom = new Headroom(Headroom.freeBytesOf(folder), store);
    headroom.reviewCompactions();
    archive = new FileArchive(folder.resolve(ARCHIVE), headroom::spareBytes, loop, stopNode);
  }

  /** Random, and drawn anew whenever the node has to start without its data. */
  public long disk() {
    return disk;
  }

  public int format() {
    return format;
  }

  /** Shuts out the builds that lack a format. It blocks. */
  public void raiseFormat(int next) throws IOException {
    if (next > format) {
      raiseFormat(folder, identity(), next);
      format = next;
    }
  }

  /** The id of the cluster that a folder belongs to, if it belongs to any. */
  public static Optional<String> clusterOf(Path folder) throws IOException {
    return readIdentity(folder).map(DiskIdentity::clusterId);
  }

  /** The cluster's settings, which are kept for a rebuild of the coordinator (R1). */
  public Optional<byte[]> settings() throws IOException {
    return settings.read();
  }

  public void keepSettings(byte[] encoded) throws IOException {
    settings.write(encoded);
  }

  /** R3: this disk may join no generation of the coordinator before this one. */
  public Generation promised() throws IOException {
    return promise.read().map(Decoder::new).map(Generation::read).orElse(Generation.FIRST);
  }

  public void promise(Generation generation) throws IOException {
    var out = new Encoder();
    generation.write(out);
    promise.write(out.toBytes());
  }

  public RunNote runNote() throws IOException {
    return new RunNote(disk, runNote.read().map(Decoder::new).map(Decoder::number).orElse(0L));
  }

  /** D9: to be called before the coordinator counts {@code run}. */
  public void noteRun(long run) throws IOException {
    runNote.write(new Encoder().number(run).toBytes());
  }

  /** What the folder held. It is handed over once, since its log is soon written over. */
  public FoundDisk takeFound() {
    FoundDisk taken = found;
    if (taken == null) {
      throw new IllegalStateException("what the folder held was taken before");
    }
    found = null;
    return taken;
  }

  /** Refuses rows that this build would misread. It blocks, and changes nothing. */
  public void requireReleasedLayout(FoundDisk found) throws FolderRefusedException {
    if (format == PreReleaseRows.FORMAT && PreReleaseRows.areOn(found, store)) {
      throw new FolderRefusedException(
          "the data folder %s was written by a build that called itself 0.1.0 before that was released, and no release reads its rows. They are unchanged: start that build on it again"
              .formatted(folder));
    }
  }

  /**
   * D8: applies what {@code found} shows to be durable. It blocks, so the loop must not call it.
   */
  public FoundDisk reapply(FoundDisk found) {
    return Reapply.into(
        applies -> {
          var applied = new CompletableFuture<Void>();
          store.apply(applies, () -> applied.complete(null));
          applied.join();
        },
        found);
  }

  public RocksStore store() {
    return store;
  }

  public FileArchive archive() {
    return archive;
  }

  /** Begins this run's log. It blocks for one sync. */
  public SegmentedLog startLog(long run) throws IOException {
    Invariant.check(log == null, "a run has one log");
    log = new SegmentedLog(new LogId(run, salt), segments, loop, stopNode);
    return log;
  }

  /**
   * Has the log's files made ahead of a rush, in which making them would hold up the syncs. A disk
   * with little room is spared.
   */
  public void prepareForRush() {
    if (Headroom.freeBytesOf(folder).getAsLong() >= ROOMY_BYTES) {
      segments.stockUp();
    }
  }

  /** Stops the threads and lets go of the folder. It saves nothing that a crash would lose. */
  @Override
  public void close() throws IOException {
    try (lock;
        segments;
        shelf;
        store;
        archive) {
      if (log != null) {
        log.close();
      }
    }
  }

  private static StoreCatalog openStore(Path folder, String clusterId, NodeId node, long freeBytes)
      throws IOException {
    Optional<DiskIdentity> identity = readIdentity(folder);
    if (identity.isPresent()) {
      refuseIfForeign(folder, identity.get(), clusterId, node);
      if (identity.get().format() < ConversionRoom.FIRST_UNCONVERTED_FORMAT) {
        ConversionRoom.require(folder, freeBytes, STORE, WAL);
      }
      raiseFormat(folder, identity.get(), Build.CURRENT.formats().oldest());
    }
    loadNativeLibrary(folder.resolve("native"));
    if (identity.isEmpty()) {
      setAside(folder, "its identity file is missing or unreadable");
    } else {
      try {
        return StoreCatalog.open(folder.resolve(STORE), identity.get().disk());
      } catch (DamagedStoreException e) {
        setAside(folder, "its store is damaged (" + e.getMessage() + ")");
      }
    }
    var fresh = new DiskIdentity(clusterId, node, RANDOM.nextLong(1, Long.MAX_VALUE));
    var catalog = StoreCatalog.create(folder.resolve(STORE), fresh.disk());
    Folders.publish(folder, IDENTITY, ByteBuffer.wrap(fresh.encode()));
    return catalog;
  }

  /** An earlier build would misread what this one is about to write, so it must be shut out. */
  private static void raiseFormat(Path folder, DiskIdentity found, int format) throws IOException {
    if (found.format() < format) {
      var raised = new DiskIdentity(found.clusterId(), found.node(), found.disk(), format);
      Folders.publish(folder, IDENTITY, ByteBuffer.wrap(raised.encode()));
    }
  }

  private DiskIdentity identity() throws IOException {
    return readIdentity(folder)
        .orElseThrow(() -> new IOException(folder + " has lost its identity file"));
  }

  private static Optional<DiskIdentity> readIdentity(Path folder) throws IOException {
    Path file = folder.resolve(IDENTITY);
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    Folders.sync(file);
    Folders.sync(folder);
    try (var in = Files.newInputStream(file)) {
      return DiskIdentity.decode(in.readNBytes(IDENTITY_BYTES_MAX));
    }
  }

  private static void refuseIfForeign(
      Path folder, DiskIdentity found, String clusterId, NodeId node)
      throws FolderRefusedException {
    if (!found.clusterId().equals(clusterId)) {
      throw new FolderRefusedException(
          "the data folder %s belongs to cluster %s, but this is cluster %s; if the first one's coordinator was lost, keep this folder as it is, and run holdfast rebuild-coordinator on an empty coordinator"
              .formatted(folder, found.clusterId(), clusterId));
    }
    if (!found.node().equals(node)) {
      throw new FolderRefusedException(
          "the data folder %s belongs to node %s, but this is node %s"
              .formatted(folder, found.node(), node));
    }
  }

  /** Left to itself, RocksDB would leave a copy in the temporary folder for each killed process. */
  private static void loadNativeLibrary(Path scratch) throws IOException {
    Files.createDirectories(scratch);
    try {
      Databases.loadLibrary(scratch);
    } finally {
      Folders.deleteTree(scratch);
    }
  }

  private static void setAside(Path folder, String reason) throws IOException {
    if (Files.notExists(folder.resolve(STORE)) && Files.notExists(folder.resolve(WAL))) {
      return;
    }
    Path aside = folder.resolve(SET_ASIDE);
    LOG.warn("Starting {} as a new disk, because {}. Its files go to {}", folder, reason, aside);
    Folders.deleteTree(aside);
    Files.createDirectory(aside);
    // The identity goes first, so that a crash from here on still ends in a new disk.
    for (String name : List.of(IDENTITY, SETTINGS, PROMISE, RUN_NOTE, STORE, WAL)) {
      if (Files.exists(folder.resolve(name))) {
        Files.move(folder.resolve(name), aside.resolve(name));
        Folders.sync(folder);
      }
    }
  }
}
