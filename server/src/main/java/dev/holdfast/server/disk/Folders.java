package dev.holdfast.server.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;

/** File operations that survive a power cut. */
public final class Folders {
  private Folders() {}

  /** Syncs a file's contents, or a folder's names. */
  public static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  public static void create(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      create(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
  }

  /** Writes a new file's bytes. */
  interface Contents {
    void writeTo(FileChannel file) throws IOException;
  }

  /** Makes {@code name} appear in {@code folder} whole, or not at all. */
  public static Path publish(Path folder, String name, ByteBuffer contents) throws IOException {
    return publish(folder, name, file -> writeAll(file, contents));
  }

  static Path publish(Path folder, String name, Contents contents) throws IOException {
    Path draft = folder.resolve("draft");
    try (var channel = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING)) {
      contents.writeTo(channel);
      channel.force(true);
    }
    Path file = Files.move(draft, folder.resolve(name), ATOMIC_MOVE);
    sync(folder);
    return file;
  }

  static void writeAll(FileChannel file, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes);
    }
  }

  public static List<Path> list(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  public static void deleteTree(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path child : list(path)) {
        deleteTree(child);
      }
    }
    Files.deleteIfExists(path);
  }
}
