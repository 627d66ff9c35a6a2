package dev.holdfast.server.disk;

/** Tells an operator where to look when a file could not be opened, read or written. */
public final class DiskFailure {
  /** How the JDK and RocksDB both report EMFILE and ENFILE. Neither gives the number. */
  private static final String NO_DESCRIPTORS = "Too many open files";

  private DiskFailure() {}

  /** Returns why the node must stop. */
  public static String reason(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (String.valueOf(cause.getMessage()).contains(NO_DESCRIPTORS)) {
        return "it may open no more files. Raise its limit (ulimit -n, or LimitNOFILE)";
      }
    }
    return "its disk has failed";
  }
}
