package dev.holdfast.cli.operate;

import dev.holdfast.host.folder.TemporaryFolder;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Format1Backup;
import dev.holdfast.server.backup.History;
import dev.holdfast.server.backup.Multiplication;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A backup whose values have their schemas: the one that was named, or a temporary conversion of
 * it.
 */
record ReadableBackup(BackupFolder folder, @Nullable TemporaryFolder scratch)
    implements AutoCloseable {

  static ReadableBackup of(BackupSource source, ApplicationOptions application)
      throws IOException, InterruptedException {
    BackupFolder named = source.snapshot().orElse(null);
    if (named != null && !named.manifest().needsConverting()) {
      return new ReadableBackup(named, null);
    }
    if (named != null) {
      return temporary(copy -> Format1Backup.convert(named, application.declarations(), copy));
    }
    try (var history = History.open(source.location())) {
      return temporary(copy -> history.write(source.at(), copy));
    }
  }

  /** Returns the same backup in so many shards, which must be a multiple of its own. */
  ReadableBackup in(int shards) throws IOException, InterruptedException {
    return shards == folder.manifest().shards().size()
        ? new ReadableBackup(folder, null)
        : temporary(copy -> Multiplication.write(folder, shards, copy));
  }

  private interface Conversion {
    void writeTo(BackupFolder copy) throws IOException, InterruptedException;
  }

  private static ReadableBackup temporary(Conversion conversion)
      throws IOException, InterruptedException {
    var scratch = TemporaryFolder.forCommand();
    var copy = new ReadableBackup(new BackupFolder(scratch.path().resolve("backup")), scratch);
    try {
      conversion.writeTo(copy.folder);
      return copy;
    } catch (IOException | InterruptedException | RuntimeException failure) {
      copy.close();
      throw failure;
    }
  }

  @Override
  public void close() throws IOException {
    if (scratch != null) {
      scratch.close();
    }
  }
}
