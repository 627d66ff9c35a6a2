package dev.holdfast.runtime.codec;

import dev.holdfast.replication.wire.MalformedException;

/**
 * This version of the application cannot safely read or rewrite a value that another version wrote.
 * The turn fails and the value stays as it was, for a version that can.
 */
public final class SchemaConflictException extends MalformedException {
  /** {@code reason} names the value and the component. */
  public SchemaConflictException(String reason) {
    super(reason);
  }
}
