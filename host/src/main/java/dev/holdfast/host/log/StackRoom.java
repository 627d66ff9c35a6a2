package dev.holdfast.host.log;

/** Makes a nearly full stack overflow before work that an overflow must not cut short. */
public final class StackRoom {
  private StackRoom() {}

  /** Throws {@link StackOverflowError} unless so many small frames fit. */
  public static void require(int frames) {
    if (frames > 0) {
      require(frames - 1);
    }
  }
}
