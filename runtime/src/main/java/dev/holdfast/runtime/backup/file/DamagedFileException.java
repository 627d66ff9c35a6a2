package dev.holdfast.runtime.backup.file;

import java.io.IOException;

/** A file of a continuous backup is missing, or is not what was written. */
public final class DamagedFileException extends IOException {
  private final String file;

  /** {@code what} follows the file's name, as in "is missing". */
  public DamagedFileException(String file, String what) {
    super(file + " " + what);
    this.file = file;
  }

  /** Returns the file's name. */
  public String file() {
    return file;
  }
}
