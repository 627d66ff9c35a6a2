package dev.holdfast.server.disk;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** Where one run's records are kept. */
interface Scroll extends Closeable {
  /** Returns once all of {@code records} are on disk. */
  void write(List<byte[]> records) throws IOException;

  long end();

  /** Lets go of earlier runs, and of this one before {@code offset}. The loop calls it. */
  void trim(long offset);
}
