package dev.holdfast.cli.operate;

import dev.holdfast.host.folder.Folders;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Format1Backup;
import dev.holdfast.server.backup.History;
import java.io.IOException;
import java.nio.file.Files;

/**
 * A backup whose values have their schemas: the one that was named, or a temporary conversion of
 * it.
 */
record ReadableBackup(BackupFolder folder, boolean isTemporary) implements AutoCloseable {

  static ReadableBackup of(BackupSource source, ApplicationOptions application)
      throws IOException, InterruptedException {
    BackupFolder named = source.snapshot().orElse(null);
    if (named != null && !named.manifest().needsConverting()) {
      return new ReadableBackup(named, /* isTemporary= */ false);
    }
    var copy =
        new ReadableBackup(
            new BackupFolder(Files.createTempDirectory("holdfast-backup-")),
            /* isTemporary= */ true);
    try {
      if (named != null) {
        Format1Backup.convert(named, application.declarations(), copy.folder);
      } else {
        try (var history = History.open(source.location())) {
          history.write(source.at(), copy.folder);
        }
      }
      return copy;
    } catch (IOException | InterruptedException | RuntimeException failure) {
      copy.close();
      throw failure;
    }
  }

  @Override
  public void close() throws IOException {
    if (isTemporary) {
      Folders.deleteTree(folder.path());
    }
  }
}
