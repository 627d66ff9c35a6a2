package dev.holdfast.runtime.backup.file;

import java.io.IOException;

/**
 * The file that names a moment which the nodes have found whole, before they report it. Without it,
 * a backup that has lost its newest files would look like one whose cluster stopped earlier.
 */
public final class Reached {
  /** The file's name. */
  public static final String NAME = "reached";

  /** Nodes that write this format have always kept the file. */
  public static final int FIRST_FORMAT = 12;

  /** What the file of a new backup names. */
  public static final long NOTHING_YET = 1;

  private Reached() {}

  /** Makes the file of a new backup. */
  public static void begin(Bucket bucket, Compression compression) throws IOException {
    bucket.putIfAbsent(NAME, Horizon.encode(NAME, compression, NOTHING_YET));
  }

  /** Returns 0 if the file is missing or damaged. */
  public static long of(Bucket bucket, Compression compression) throws IOException {
    return Horizon.read(NAME, bucket, compression);
  }

  /** Records the moment. */
  public static void write(Bucket bucket, Compression compression, long millis) throws IOException {
    bucket.put(NAME, Horizon.encode(NAME, compression, millis));
  }
}
