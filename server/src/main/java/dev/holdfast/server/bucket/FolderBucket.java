package dev.holdfast.server.bucket;

import dev.holdfast.host.folder.Folders;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A folder that every node sees, such as a network's file system. */
final class FolderBucket implements OpenBucket {
  private static final String DRAFT = ".draft";

  private final Path given;
  private final Path root;
  private final KnownFolder known;

  /** It makes {@code root}, but never {@code given}, in which that lies. */
  FolderBucket(Path given, Path root) {
    this.given = given;
    this.root = root;
    known = new KnownFolder(root);
  }

  @Override
  public void rememberIn(Path folder) {
    known.rememberIn(folder);
  }

  @Override
  public void put(String name, byte[] bytes) throws IOException {
    Path file = root.resolve(name);
    write(file, bytes, draft -> Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void putIfAbsent(String name, byte[] bytes) throws IOException {
    Path file = root.resolve(name);
    try {
      write(file, bytes, draft -> Files.createLink(file, draft));
    } catch (FileAlreadyExistsException _) {
      // Another node was first.
    } catch (FileSystemException | UnsupportedOperationException _) {
      // This file system has no links. Nodes that race will agree at their next look.
      put(name, bytes);
    }
  }

  @Override
  public byte @Nullable [] get(String name, long offset, int length) throws IOException {
    String key = name.equals(Marker.NAME) ? keyOfGiven() : null;
    try (var file = FileChannel.open(root.resolve(name))) {
      if (key != null && !known.isAnother(key)) {
        known.learn(key);
      }
      var bytes = ByteBuffer.allocate(Math.clamp(file.size() - offset, 0, length));
      while (bytes.hasRemaining()) {
        if (file.read(bytes, offset + bytes.position()) < 0) {
          return Arrays.copyOf(bytes.array(), bytes.position());
        }
      }
      return bytes.array();
    } catch (NoSuchFileException _) {
      requireGiven(key != null);
      return null;
    } catch (AccessDeniedException denial) {
      throw explained(denial);
    }
  }

  @Override
  public List<String> list(String folder, String after) throws IOException {
    var names = new ArrayList<String>();
    walk(folder + "/", after, names);
    return names;
  }

  @Override
  public List<String> folders(String folder) throws IOException {
    var folders = new ArrayList<String>();
    for (String child : childrenOf(root.resolve(folder))) {
      if (isFolder(root.resolve(folder).resolve(child))) {
        folders.add(child);
      }
    }
    return folders;
  }

  @Override
  public void delete(List<String> names) throws IOException {
    var folders = new LinkedHashSet<Path>();
    try {
      for (String name : names) {
        Files.deleteIfExists(root.resolve(name));
        folders.add(root.resolve(name).getParent());
      }
      for (Path folder : folders) {
        deleteWhileEmpty(folder);
      }
    } catch (AccessDeniedException denial) {
      throw explained(denial);
    }
  }

  @Override
  public boolean mayBeAStandIn() throws IOException {
    return known.isBlank() && !isMeantForBackup();
  }

  @Override
  public boolean isAnotherInUse() throws IOException {
    return known.isAnother(keyOfGiven()) && Files.exists(root.resolve(LogName.FOLDER));
  }

  @Override
  public void adopt() throws IOException {
    String key = keyOfGiven();
    if (Files.exists(root.resolve(Marker.NAME))) {
      known.learn(key);
    }
  }

  private interface Publisher {
    void publish(Path draft) throws IOException;
  }

  private void write(Path file, byte[] bytes, Publisher publisher) throws IOException {
    requireGiven(file.endsWith(Marker.NAME));
    Path folder = Objects.requireNonNull(file.getParent());

    Path draft = folder.resolve(file.getFileName() + "." + UUID.randomUUID() + DRAFT);
    try {
      if (!Files.isDirectory(folder)) {
        Folders.create(root);
        Folders.create(folder);
      }
      Files.write(draft, bytes, StandardOpenOption.CREATE_NEW);
      Folders.sync(draft);
      publisher.publish(draft);
      Folders.sync(folder);
    } catch (AccessDeniedException denial) {
      throw explained(denial);
    } finally {
      // Whatever keeps it from being deleted has failed the write too, and says more there.
      var _ = draft.toFile().delete();
    }
  }

  /** A slash sorts below every digit, so the order of each folder gives that of whole names. */
  private void walk(String prefix, String after, List<String> names) throws IOException {
    List<String> children =
        childrenOf(root.resolve(prefix)).stream()
            .filter(it -> !it.endsWith(DRAFT))
            .map(it -> prefix + it)
            .filter(it -> it.compareTo(after) > 0 || after.startsWith(it + "/"))
            .toList();
    for (int i = 0; i < children.size() && names.size() < PAGE; i++) {
      if (isFolder(root.resolve(children.get(i)))) {
        walk(children.get(i) + "/", after, names);
      } else {
        names.add(children.get(i));
      }
    }
  }

  private List<String> childrenOf(Path folder) throws IOException {
    try (var children = Files.list(folder)) {
      return children.map(it -> it.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException _) {
      requireGiven(false);
      return List.of();
    } catch (AccessDeniedException denial) {
      throw explained(denial);
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  /** What a crash has left of a file goes with the last of its neighbours. */
  private void deleteWhileEmpty(@Nullable Path start) throws IOException {
    for (Path folder = start; folder != null && !folder.equals(root); folder = folder.getParent()) {
      List<String> left = childrenOf(folder);
      if (!left.stream().allMatch(it -> it.endsWith(DRAFT))) {
        return;
      }
      try {
        for (String draft : left) {
          Files.deleteIfExists(folder.resolve(draft));
        }
        Files.deleteIfExists(folder);
      } catch (DirectoryNotEmptyException _) {
        return;
      }
    }
  }

  /**
   * {@link Files#isDirectory} says no for any error, which would hide all that lies below. What has
   * been deleted since it was listed counts as an empty folder.
   */
  private boolean isFolder(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).isDirectory();
    } catch (NoSuchFileException _) {
      requireGiven(false);
      return true;
    } catch (AccessDeniedException denial) {
      throw explained(denial);
    }
  }

  /**
   * A bare mount point is a folder too, but it is not the place, and not an emptied one. Even one
   * that is meant for the backup gives a node only its marker, until the node has adopted it.
   */
  private void requireGiven(boolean isForMarker) throws IOException {
    if (known.isAnother(keyOfGiven())
        && !((isForMarker || !known.isOfANode()) && isMeantForBackup())) {
      throw new IOException(
          "%s is no longer the folder that has the backup. Mount that again, or make the folder %s to begin a new one"
              .formatted(given, root));
    }
  }

  private boolean isMeantForBackup() throws IOException {
    return Files.exists(root.resolve(Marker.NAME))
        || Files.exists(known.lastRoot().resolve(Marker.NAME))
        || (Files.isDirectory(root) && Folders.list(root).isEmpty());
  }

  private String keyOfGiven() throws IOException {
    try {
      BasicFileAttributes found = Files.readAttributes(given, BasicFileAttributes.class);
      if (found.isDirectory()) {
        return Objects.requireNonNullElse(found.fileKey(), given).toString();
      }
    } catch (NoSuchFileException _) {
      // It is reported below.
    } catch (AccessDeniedException denial) {
      throw explained(denial);
    }
    throw new IOException("there is no folder " + given);
  }

  /** The JDK's message is only the path. */
  private static AccessDeniedException explained(AccessDeniedException denial) {
    return new AccessDeniedException(denial.getFile(), denial.getOtherFile(), "Permission denied");
  }
}
