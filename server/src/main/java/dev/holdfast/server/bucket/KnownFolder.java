package dev.holdfast.server.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.host.folder.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which folder, by its device and inode, last had a backup. A bare mount point has the
 * same path, and is empty just as an emptied place is. Any thread may use it.
 */
final class KnownFolder {
  private static final String NOTE = "backup-folder";

  private final String heading;
  private @Nullable Path notes;
  private @Nullable String known;

  /** What was noted of another cluster's folder, or of another place, says nothing of this one. */
  KnownFolder(Path root) {
    heading = root + "\n";
  }

  synchronized void rememberIn(Path folder) {
    notes = folder;
  }

  synchronized boolean isAnother(String key) throws IOException {
    return !known().isEmpty() && !known().equals(key);
  }

  synchronized void learn(String key) throws IOException {
    if (!known().equals(key) && notes != null) {
      var _ = Folders.publish(notes, NOTE, ByteBuffer.wrap((heading + key).getBytes(UTF_8)));
    }
    known = key;
  }

  private String known() throws IOException {
    if (known == null) {
      try {
        String noted =
            notes == null ? "" : new String(Files.readAllBytes(notes.resolve(NOTE)), UTF_8);
        known = noted.startsWith(heading) ? noted.substring(heading.length()) : "";
      } catch (NoSuchFileException _) {
        known = "";
      }
    }
    return known;
  }
}
