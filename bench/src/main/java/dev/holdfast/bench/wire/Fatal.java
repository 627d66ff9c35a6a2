package dev.holdfast.bench.wire;

/** Ends a process whose own code has failed, since no figure from it could be trusted. */
public final class Fatal {
  public static final int EXIT_CODE = 3;

  private Fatal() {}

  public static void exit(Throwable cause) {
    cause.printStackTrace(System.err);
    Runtime.getRuntime().halt(EXIT_CODE);
  }

  /** An event loop would only log what a task throws, and go on without that task. */
  public static Runnable guard(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        exit(e);
      }
    };
  }
}
