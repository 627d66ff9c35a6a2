package dev.holdfast.server.turn;

/**
 * Tells whether an application's code has overflowed a stack, on any thread, since some moment. The
 * code itself says so before it releases a lock ({@link OverflowNotes}). It does that through
 * fields, since its stack may have no room for a call.
 */
public final class Overflows {
  /** It is replaced only once it has {@link #seen} one. */
  @SuppressWarnings("NonFinalStaticField")
  public static volatile Overflows present = new Overflows();

  public volatile boolean seen;

  private Overflows() {}

  static Overflows fromNowOn() {
    Overflows current = present;
    return current.seen ? renewed() : current;
  }

  /** A loader's first search for this class takes calls, so it must not come at an overflow. */
  static void introduceTo(ClassLoader loader) {
    try {
      Class.forName(Overflows.class.getName(), true, loader);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(
          "the application's loader does not see the node's classes", e);
    }
  }

  private static synchronized Overflows renewed() {
    if (present.seen) {
      present = new Overflows();
    }
    return present;
  }
}
