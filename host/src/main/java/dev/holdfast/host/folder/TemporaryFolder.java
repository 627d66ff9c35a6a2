package dev.holdfast.host.folder;

import dev.holdfast.host.thread.Errands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A private folder that lasts until it is closed. If its process dies, the next one deletes it. */
public final class TemporaryFolder implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(TemporaryFolder.class);
  private static final String LOCK = "lock";

  /** A process must not try its own locks, since closing any channel to a file releases them. */
  private static final String OWN = UUID.randomUUID() + "-";

  private final Path path;
  private final FileChannel lock;
  private final Thread keeper;
  private final Thread atExit = new Thread(this::deleteAtExit, "temporary-folder");

  private TemporaryFolder(Path parent, String prefix) throws IOException {
    Folders.create(parent);
    path = Files.createTempDirectory(parent.toRealPath(), prefix + OWN);
    // It gets its name only once it is held, or another process could take it for abandoned.
    Path draft = path.resolve(LOCK + ".draft");
    lock = FileChannel.open(draft, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    var _ = lock.lock();
    Files.move(draft, path.resolve(LOCK));
    deleteAbandonedIn(parent, prefix, Files.getOwner(path));
    keeper = Errands.start("temporary-folder", this::keepFresh);
  }

  /** Makes one for a command's copy of data, which also goes if a signal ends the command. */
  public static TemporaryFolder forCommand() throws IOException {
    var folder =
        new TemporaryFolder(Path.of(System.getProperty("java.io.tmpdir")), "holdfast-scratch-");
    Runtime.getRuntime().addShutdownHook(folder.atExit);
    return folder;
  }

  /** Makes one for an application, in the first of these folders that can be written to. */
  public static TemporaryFolder inFirstOf(List<Path> parents) throws IOException {
    var failures = new ArrayList<IOException>();
    for (Path parent : parents) {
      try {
        return new TemporaryFolder(parent, "holdfast-application-");
      } catch (IOException e) {
        failures.add(e);
      }
    }
    throw new IOException(
        "there is nowhere to copy the application: %s. Name a folder in HOLDFAST_JAVA_OPTS=-Djava.io.tmpdir=DIR"
            .formatted(failures));
  }

  /** It has a file called {@code lock}, which must be left alone. */
  public Path path() {
    return path;
  }

  @Override
  public void close() throws IOException {
    keeper.interrupt();
    try (lock) {
      delete(path);
      Runtime.getRuntime().removeShutdownHook(atExit);
    } catch (IllegalStateException _) {
      // The process is ending.
    }
  }

  private void deleteAtExit() {
    try {
      delete(path);
    } catch (IOException | UncheckedIOException _) {
      // Other threads are still writing. The next command deletes what they leave.
    }
  }

  /** The lock goes last, since a folder that has none is never taken for abandoned. */
  private static synchronized void delete(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      return;
    }
    for (Path child : Folders.list(folder)) {
      if (!child.endsWith(LOCK)) {
        Folders.deleteTree(child);
      }
    }
    Folders.deleteTree(folder);
  }

  private static void deleteAbandonedIn(Path parent, String prefix, UserPrincipal user)
      throws IOException {
    try (var folders = Files.newDirectoryStream(parent, prefix + "*")) {
      for (Path folder : folders) {
        if (!folder.getFileName().toString().startsWith(prefix + OWN)) {
          deleteIfAbandoned(folder, user);
        }
      }
    }
  }

  private static void deleteIfAbandoned(Path folder, UserPrincipal user) {
    try {
      if (Files.getOwner(folder, LinkOption.NOFOLLOW_LINKS).equals(user)) {
        try (var file = FileChannel.open(folder.resolve(LOCK), StandardOpenOption.WRITE)) {
          if (file.tryLock() != null) {
            delete(folder);
          }
        }
      }
    } catch (IOException | UncheckedIOException | OverlappingFileLockException _) {
      // Somebody else is making or deleting it just now.
    }
  }

  /** Systems delete temporary files that have not been touched for some days. */
  private void keepFresh() {
    try {
      while (true) {
        Thread.sleep(Duration.ofHours(1));
        try (Stream<Path> files = Files.walk(path)) {
          for (Path file : files.toList()) {
            Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
          }
        } catch (IOException | UncheckedIOException e) {
          log.error("The temporary folder {} is damaged. Restart this process", path, e);
        }
      }
    } catch (InterruptedException _) {
      // It is closed.
    }
  }
}
