package dev.holdfast.server.node;

import dev.holdfast.api.Application;
import dev.holdfast.replication.wire.Encoder;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.stream.Stream;

/** Finds the one {@link Application} in a jar. */
final class ApplicationJar {
  private ApplicationJar() {}

  /** The jar stays open for the life of the process, as its classes are loaded on first use. */
  static Application load(Path jar) throws IOException {
    if (!Files.exists(jar)) {
      throw new IOException("the application " + jar + " does not exist");
    }
    var loader =
        new URLClassLoader(
            "application", new URL[] {jar.toUri().toURL()}, Application.class.getClassLoader());
    try {
      List<ServiceLoader.Provider<Application>> found =
          ServiceLoader.load(Application.class, loader).stream().toList();
      if (found.size() != 1) {
        throw new IOException(
            "%s must name exactly one class in META-INF/services/%s, but names %d"
                .formatted(jar, Application.class.getName(), found.size()));
      }
      return found.getFirst().get();
    } catch (ServiceConfigurationError | LinkageError broken) {
      throw new IOException("cannot load the application in " + jar + ": " + broken, broken);
    }
  }

  /**
   * Returns a digest of the names and contents of the files in a jar or a folder. Their dates are
   * left out, so that the same code has the same digest wherever it was packed.
   */
  static String digest(Path jar) throws IOException {
    if (Files.isDirectory(jar)) {
      return digestOfFolder(jar);
    }
    try (FileSystem contents = FileSystems.newFileSystem(jar)) {
      return digestOfFolder(contents.getPath("/"));
    }
  }

  private static String digestOfFolder(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root);
        var out =
            new DigestOutputStream(
                OutputStream.nullOutputStream(), MessageDigest.getInstance("SHA-256"))) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        out.write(
            new Encoder()
                .text(root.relativize(file).toString())
                .number(Files.size(file))
                .toBytes());
        Files.copy(file, out);
      }
      return HexFormat.of().formatHex(out.getMessageDigest().digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
