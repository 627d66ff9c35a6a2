package dev.holdfast.server.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.host.folder.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which folder, by its device and inode, last had a backup. A bare mount point has the
 * same path, and is empty just as an emptied place is. Any thread may use it.
 */
final class KnownFolder {
  private static final String NOTE = "backup-folder";

  private final Path root;
  private @Nullable Path notes;
  private boolean isRead;
  private @Nullable Sighting last;

  /** A cluster's folder, and the key of the place in which that lay. */
  private record Sighting(Path root, String key) {}

  KnownFolder(Path root) {
    this.root = root;
  }

  synchronized void rememberIn(Path folder) {
    notes = folder;
  }

  synchronized boolean isOfANode() {
    return notes != null;
  }

  /** Whether it has never seen a backup, at any path. */
  synchronized boolean isBlank() throws IOException {
    return last() == null;
  }

  synchronized boolean isAnother(String key) throws IOException {
    return lastHere().filter(it -> !it.key.equals(key)).isPresent();
  }

  /** After a rebuild, this is the former cluster's folder, beside the one that is to begin. */
  synchronized Path lastRoot() throws IOException {
    return lastHere().map(Sighting::root).orElse(root);
  }

  synchronized void learn(String key) throws IOException {
    var seen = new Sighting(root, key);
    if (!seen.equals(last()) && notes != null) {
      var _ = Folders.publish(notes, NOTE, ByteBuffer.wrap((root + "\n" + key).getBytes(UTF_8)));
    }
    last = seen;
  }

  /** What was noted of another path says nothing of this one. */
  private Optional<Sighting> lastHere() throws IOException {
    return Optional.ofNullable(last())
        .filter(it -> Objects.equals(it.root.getParent(), root.getParent()));
  }

  private @Nullable Sighting last() throws IOException {
    if (!isRead && notes != null) {
      try {
        String noted = new String(Files.readAllBytes(notes.resolve(NOTE)), UTF_8);
        int end = noted.lastIndexOf('\n');
        last =
            end < 0
                ? null
                : new Sighting(Path.of(noted.substring(0, end)), noted.substring(end + 1));
      } catch (NoSuchFileException | InvalidPathException _) {
        // It has seen none.
      }
      isRead = true;
    }
    return last;
  }
}
