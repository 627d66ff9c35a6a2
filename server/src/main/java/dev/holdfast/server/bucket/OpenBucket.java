package dev.holdfast.server.bucket;

import dev.holdfast.runtime.backup.file.Bucket;
import java.nio.file.Path;

/** A bucket that may hold connections. */
public interface OpenBucket extends Bucket, AutoCloseable {
  /** Lets it keep a note in a node's data folder, by which it knows its place after a restart. */
  default void rememberIn(Path folder) {}

  @Override
  default void close() {}
}
