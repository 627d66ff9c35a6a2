package dev.holdfast.coordinator.ensemble;

import dev.holdfast.host.folder.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.zookeeper.common.AtomicFileWritingIdiom;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder that holds one copy of ZooKeeper's data, or nothing. While a server runs on it, it may
 * only be synced.
 */
record MemberData(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(MemberData.class);

  /**
   * Loads the copy to see how far it reaches. An empty or damaged one reaches nowhere. A torn tail
   * is cut off.
   */
  Position inspect() throws IOException {
    if (!Files.isDirectory(folder)) {
      return Position.NONE;
    }
    try {
      long zxid = replayUpToAnyTear();
      long logEpoch = ZxidUtils.getEpochFromZxid(zxid);
      long current = epochIn(QuorumPeer.CURRENT_EPOCH_FILENAME, logEpoch);
      long accepted = epochIn(QuorumPeer.ACCEPTED_EPOCH_FILENAME, logEpoch);
      // ZooKeeper would refuse to start on epochs that are out of this order.
      boolean usable = zxid >= 0 && logEpoch <= current && current <= accepted;
      return usable ? new Position(accepted, current, zxid) : Position.NONE;
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} is damaged: {}", folder, e.toString());
      return Position.NONE;
    }
  }

  /** Whether it has ever held a transaction, be it readable now or not. */
  boolean hasHistory() throws IOException {
    return files().stream().anyMatch(file -> file.getFileName().toString().startsWith("log."));
  }

  /** Makes it the empty database of a new ensemble, which unlike a missing one may vote. */
  void initialise() throws IOException {
    delete();
    Files.createFile(Files.createDirectories(folder).resolve("initialize"));
    inspect();
  }

  void promise(long epoch) throws IOException {
    new AtomicFileWritingIdiom(
        file(QuorumPeer.ACCEPTED_EPOCH_FILENAME).toFile(),
        (AtomicFileWritingIdiom.WriterStatement) out -> out.write(Long.toString(epoch)));
  }

  void sync() throws IOException {
    for (Path file : files()) {
      try {
        Folders.sync(file);
      } catch (NoSuchFileException e) {
        LOG.debug("A running server has just purged {}", file, e);
      }
    }
    syncNames();
    Folders.sync(folder);
    Folders.sync(folder.resolveSibling("."));
  }

  SyncedFile synced() {
    return new SyncedFile(file("synced"));
  }

  /** ZooKeeper syncs the files that it makes or renames, but never their folder. */
  void syncNames() throws IOException {
    Folders.sync(dataFolder());
  }

  void moveTo(MemberData target) throws IOException {
    target.delete();
    if (Files.exists(folder)) {
      Files.move(folder, target.folder);
      Folders.sync(folder.resolveSibling("."));
    }
  }

  void delete() throws IOException {
    Folders.deleteTree(folder);
  }

  void pack(OutputStream out) throws IOException {
    try (var zip = new ZipOutputStream(out)) {
      for (Path file : files()) {
        zip.putNextEntry(new ZipEntry(file.getFileName().toString()));
        Files.copy(file, zip);
      }
    }
  }

  void unpack(InputStream in) throws IOException {
    delete();
    Files.createDirectories(dataFolder());
    try (var zip = new ZipInputStream(in)) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (!entry.getName().matches("\\w[\\w.]*")) {
          throw new IOException("not one of ZooKeeper's files: " + entry.getName());
        }
        Files.copy(zip, file(entry.getName()));
      }
    }
  }

  private long replayUpToAnyTear() throws IOException {
    try {
      return replay();
    } catch (IOException | RuntimeException failure) {
      // In a later epoch, a release that keeps no such file may have acknowledged more.
      long epoch = epochIn(QuorumPeer.CURRENT_EPOCH_FILENAME, 0);
      Optional<Position> synced = synced().read().filter(it -> it.currentEpoch() == epoch);
      if (synced.isEmpty()) {
        throw failure;
      }
      TornTail.cutAfter(synced.get().zxid(), files());
      long zxid = replay();
      if (zxid < synced.get().zxid()) {
        throw failure;
      }
      LOG.warn("{} ended in a torn write, which is cut off: {}", folder, failure.toString());
      return zxid;
    }
  }

  private long replay() throws IOException {
    var log = new FileTxnSnapLog(folder.toFile(), folder.toFile());
    try {
      return EnsembleReplay.of(log);
    } finally {
      log.close();
    }
  }

  private long epochIn(String name, long absent) throws IOException {
    Path file = file(name);
    return Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : absent;
  }

  private Path dataFolder() {
    return folder.resolve("version-2");
  }

  private Path file(String name) {
    return dataFolder().resolve(name);
  }

  private List<Path> files() throws IOException {
    return Files.isDirectory(dataFolder()) ? Folders.list(dataFolder()) : List.of();
  }
}
