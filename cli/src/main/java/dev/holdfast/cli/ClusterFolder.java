package dev.holdfast.cli;

import dev.holdfast.host.folder.Boot;
import dev.holdfast.host.folder.FolderLock;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.host.security.Authority;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A local cluster's folder, which one launcher at a time may use. */
final class ClusterFolder implements AutoCloseable {
  private static final String CLUSTER_FILE = "cluster.json";
  private static final String SHAPE_FILE = "shape.json";
  private static final JsonMapper JSON = new JsonMapper();

  private final Path path;
  private final Path runFolders;
  private final FolderLock lock;

  ClusterFolder(Path folder) throws IOException {
    path = folder.toAbsolutePath().normalize();
    Folders.create(path.resolve("logs"));
    lock = FolderLock.acquire(path);
    Files.deleteIfExists(path.resolve(CLUSTER_FILE));
    var digest = UUID.nameUUIDFromBytes(path.toString().getBytes(StandardCharsets.UTF_8));
    runFolders = Boot.defaultRunFolder().resolve("cluster-" + digest);
  }

  Path path() {
    return path;
  }

  Path dataOf(String name) {
    return path.resolve(name);
  }

  /** Outside this folder, so that no copy of it takes a mark along (D2). */
  Path runFolderOf(String name) {
    return runFolders.resolve(name);
  }

  Path logOf(String name) {
    return path.resolve("logs").resolve(name + ".log");
  }

  /** Returns credentials for this machine. The authority is made once, and then kept. */
  Path issueCredentials() throws IOException {
    return Authority.in(path.resolve("tls")).issue(List.of("localhost"), Duration.ofDays(825));
  }

  @Nullable Shape savedShape() throws IOException {
    Path file = path.resolve(SHAPE_FILE);
    try {
      return Files.exists(file) ? JSON.readValue(file, Shape.class) : null;
    } catch (JacksonException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  void save(Shape shape) throws IOException {
    if (!Files.exists(path.resolve(SHAPE_FILE))) {
      // The marks of an earlier cluster that once lay at this path.
      Folders.deleteTree(runFolders);
    }
    write(SHAPE_FILE, shape);
  }

  void publish(ClusterFile contents) throws IOException {
    write(CLUSTER_FILE, contents);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private void write(String name, Record contents) throws IOException {
    byte[] json = JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(contents);
    Folders.publish(path, name, ByteBuffer.wrap(json));
  }
}
