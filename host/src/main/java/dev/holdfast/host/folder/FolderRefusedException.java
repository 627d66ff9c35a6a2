package dev.holdfast.host.folder;

import java.io.IOException;

/** A data folder cannot be used as it is, and an operator must decide what to do. */
public final class FolderRefusedException extends IOException {
  private static final long serialVersionUID = 1;

  public FolderRefusedException(String message) {
    super(message);
  }
}
