package dev.holdfast.coordinator;

import java.io.IOException;

/** The node must not run in this cluster. The message tells the operator why. */
public final class JoinRefusedException extends IOException {
  JoinRefusedException(String message) {
    super(message);
  }
}
