package dev.holdfast.server.metrics;

import java.io.File;

/** Counts this process's open files. To list them takes 16 ms on a node with a crowd. */
public final class Descriptors {
  private static final File FOLDER = new File("/proc/self/fd");

  private Descriptors() {}

  /** Returns their number, which Linux gives as the folder's size since 6.2, or else 0. */
  public static int open() {
    return Math.toIntExact(FOLDER.length());
  }
}
