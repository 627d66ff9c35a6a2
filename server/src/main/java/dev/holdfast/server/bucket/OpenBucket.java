package dev.holdfast.server.bucket;

import dev.holdfast.runtime.backup.file.Bucket;

/** A bucket that may hold connections. */
public interface OpenBucket extends Bucket, AutoCloseable {
  @Override
  default void close() {}
}
