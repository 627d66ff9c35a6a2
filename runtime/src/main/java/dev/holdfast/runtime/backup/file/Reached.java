package dev.holdfast.runtime.backup.file;

import java.io.IOException;

/**
 * The file that names a moment which the nodes have lately found whole. Without it, a backup that
 * has lost its newest files would look like one whose cluster stopped earlier.
 */
public final class Reached {
  /** The file's name. */
  public static final String NAME = "reached";

  private Reached() {}

  /** Returns 0 if the nodes have named none. */
  public static long of(Bucket bucket, Compression compression) throws IOException {
    return Horizon.read(NAME, bucket, compression);
  }

  /** Records the moment. */
  public static void write(Bucket bucket, Compression compression, long millis) throws IOException {
    Horizon.write(NAME, bucket, compression, millis);
  }
}
