package dev.holdfast.server.store;

import java.io.IOException;

/** The store's files are missing or wrong, so trying again would not help. */
public final class DamagedStoreException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedStoreException(String message) {
    super(message);
  }

  DamagedStoreException(Exception cause) {
    super(cause.getMessage(), cause);
  }
}
