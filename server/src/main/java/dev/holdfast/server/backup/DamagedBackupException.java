package dev.holdfast.server.backup;

import java.io.IOException;
import java.nio.file.Path;

/** A backup is not as it was written. Trying again cannot help. */
public final class DamagedBackupException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedBackupException(Path path, String how) {
    super(path + " is damaged: " + how);
  }
}
