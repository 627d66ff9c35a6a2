package dev.holdfast.host.folder;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;

/** File operations that survive a power cut. */
public final class Folders {
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  static final FileAttribute<?> PRIVATE = PosixFilePermissions.asFileAttribute(OWNER_ONLY);

  private Folders() {}

  /** Syncs a file's contents, or a folder's names. */
  public static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  /** Makes a folder that only this user can enter, unless it is there already. */
  public static void create(Path folder) throws IOException {
    make(folder, PRIVATE);
  }

  /** Shuts other users out of a folder, if it is there. */
  public static void makePrivate(Path folder) throws IOException {
    if (Files.isDirectory(folder)) {
      Files.setPosixFilePermissions(folder, OWNER_ONLY);
    }
  }

  private static void make(Path folder, FileAttribute<?>... attributes) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      make(parent);
      Files.createDirectories(folder, attributes);
      sync(parent);
    }
  }

  /** Makes {@code name} appear in {@code folder} whole, or not at all. */
  public static Path publish(Path folder, String name, ByteBuffer contents) throws IOException {
    return publish(folder.resolve(name + ".draft"), folder, name, contents);
  }

  /** The same, by way of a {@code draft} that no other thread uses. */
  public static Path publish(Path draft, Path folder, String name, ByteBuffer contents)
      throws IOException {
    try (var channel = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING)) {
      while (contents.hasRemaining()) {
        channel.write(contents);
      }
      channel.force(true);
    }
    Path file = Files.move(draft, folder.resolve(name), ATOMIC_MOVE);
    sync(folder);
    return file;
  }

  public static List<Path> list(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  /** Returns the size of all files in a folder and below it, or 0 if it is not there. */
  public static long bytesIn(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      return 0;
    }
    try (var paths = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      return paths.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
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
