package dev.holdfast.host.folder;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of the marks of D2 and D6, which no other user may steer and no copy may stand for.
 */
public final class RunFolder {
  private static final Logger LOG = LoggerFactory.getLogger(RunFolder.class);
  private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs");
  private static final int ROOT = 0;
  private static final int WRITABLE_BY_OTHERS = 0022;
  private static final int STICKY = 01000;
  private static final FileAttribute<?> PRIVATE_FILE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private final Path folder;
  private final int user;

  private RunFolder(Path folder, int user) {
    this.folder = folder;
    this.user = user;
  }

  /** Makes the folder if need be, and refuses one that another user could change. */
  public static RunFolder open(Path path) throws IOException {
    Path folder = path.toAbsolutePath();
    Files.createDirectories(folder, Folders.PRIVATE);
    // Java has no portable way to ask who this process is, but a new file tells.
    Path probe = Files.createTempFile(folder, "owner", null);
    var opened = new RunFolder(folder, ownerOf(probe));
    Files.delete(probe);
    opened.checkWithParents(folder);
    opened.checkWithParents(folder.toRealPath());
    return opened;
  }

  /** The file of that name, which is made if need be. It is this user's, and no link. */
  public Path file(String name) throws IOException {
    Path file = folder.resolve(name);
    if (Files.notExists(file, NOFOLLOW_LINKS)) {
      Files.createFile(file, PRIVATE_FILE);
    }
    if (!Files.isRegularFile(file, NOFOLLOW_LINKS) || ownerOf(file) != user) {
      throw new IOException(file + " is a link, or another user's: delete it");
    }
    return file;
  }

  /**
   * Whether a mark here can prove a disk current. On a disk it can only show one to be old, since a
   * snapshot of the volume would bring back the very same file.
   */
  public boolean canVouch() throws IOException {
    boolean inMemory = IN_MEMORY.contains(Files.getFileStore(folder).type());
    if (!inMemory) {
      LOG.warn(
          "The run folder {} is not in memory (tmpfs), so a restart costs what a reboot does",
          folder);
    }
    return inMemory;
  }

  /** What a mark in {@code file} is sealed with, so that it is void in a copy of the file. */
  static String identityOf(Path file) throws IOException {
    return String.valueOf(
        Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS).fileKey());
  }

  private void checkWithParents(Path innermost) throws IOException {
    for (Path path = innermost; path != null; path = path.getParent()) {
      int owner = ownerOf(path);
      int mode = (int) Files.getAttribute(path, "unix:mode");
      boolean open = (mode & WRITABLE_BY_OTHERS) != 0 && (mode & STICKY) == 0;
      if ((owner != user && owner != ROOT) || open) {
        throw new IOException(
            "the run folder %s is not safe, because another user can change %s: forbid that, as with chmod go-w, or name another with --run-dir"
                .formatted(folder, path));
      }
    }
  }

  private static int ownerOf(Path path) throws IOException {
    return (int) Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS);
  }
}
