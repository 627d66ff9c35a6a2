package dev.holdfast.codec;

import dev.holdfast.replication.wire.MalformedException;

/**
 * This jar does not know all of a value, or lacks the type or the handler that an event is for.
 * That is no mistake of the handler's: the turn is undone, and its event waits for another jar.
 */
public final class SchemaConflictException extends MalformedException {
  /** {@code reason} names the value and the component. */
  public SchemaConflictException(String reason) {
    super(reason);
  }
}
