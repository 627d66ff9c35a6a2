package dev.holdfast.server.node;

import dev.holdfast.host.folder.Folders;
import dev.holdfast.server.bucket.Zstandard;
import dev.holdfast.server.store.Databases;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * RocksDB and Netty unpack their native libraries before they load them, and nothing loads from a
 * volume that is mounted {@code noexec}, as hardened machines mount /tmp and /var.
 */
public final class NativeLibraries {
  private static final Logger log = LoggerFactory.getLogger(NativeLibraries.class);
  private static final String NETTY_FOLDER = "io.netty.native.workdir";

  private NativeLibraries() {}

  /** Loads all that a node needs, from the first of these folders where programs may run. */
  public static void load(List<Path> folders) throws IOException {
    Path scratch = scratchIn(folders, NativeLibraries::allowsPrograms);
    System.setProperty(NETTY_FOLDER, scratch.toString());
    try {
      Databases.loadLibrary(scratch);
      Zstandard.loadLibrary(scratch);
      var _ = OpenSsl.isAvailable(); // Security warns if it is needed and missing.
      if (!Epoll.isAvailable()) {
        log.warn(
            "Epoll does not load on this platform, so sockets use the JDK's slower NIO: {}",
            Epoll.unavailabilityCause().toString());
      }
    } catch (UnsatisfiedLinkError e) {
      throw new IOException(
          "RocksDB or Zstandard does not load on this machine: " + e.getMessage(), e);
    } finally {
      Folders.deleteTree(scratch);
    }
  }

  /** The folder is new and private, so no other user can swap a library in it. */
  static Path scratchIn(List<Path> folders, Predicate<Path> allowsPrograms) throws IOException {
    var refusals = new StringJoiner(", ");
    for (Path folder : folders) {
      try {
        Folders.create(folder);
        Path scratch = Files.createTempDirectory(folder, "holdfast-native-");
        if (allowsPrograms.test(scratch)) {
          return scratch;
        }
        Folders.deleteTree(scratch);
        refusals.add(folder + " is mounted noexec");
      } catch (IOException | UncheckedIOException _) {
        refusals.add(folder + " cannot be written");
      }
    }
    throw new IOException(
        "there is nowhere to unpack native libraries: %s. Name a folder without noexec in HOLDFAST_JAVA_OPTS=-Djava.io.tmpdir=DIR"
            .formatted(refusals));
  }

  private static boolean allowsPrograms(Path folder) {
    var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    try {
      return Files.isExecutable(Files.createFile(folder.resolve("probe"), mode));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
