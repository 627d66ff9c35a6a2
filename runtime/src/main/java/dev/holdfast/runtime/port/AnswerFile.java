package dev.holdfast.runtime.port;

import java.util.Optional;

/**
 * Holds the body of one answer that has no room in memory, until the process ends at the latest.
 * For one thread at a time.
 */
public interface AnswerFile {
  /** Adds to its end. If the node's files have no room, it is discarded and this returns false. */
  boolean tryAppend(byte[] part);

  /** Returns how much it holds. */
  int sizeBytes();

  /** Discards it, and returns what it held, unless that cannot be read. */
  Optional<byte[]> take();

  /** Empties it, and gives its room back. */
  void discard();
}
