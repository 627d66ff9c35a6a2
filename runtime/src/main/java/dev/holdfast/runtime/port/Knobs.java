package dev.holdfast.runtime.port;

/** The designs under trial, which take turns by the wall clock. See bench/knobs.py. */
public final class Knobs {
  public static volatile int design;

  private Knobs() {}

  public static void update() {
    int now = 3 + (int) (System.currentTimeMillis() / 2000 % 2);
    if (design != now) {
      design = now;
    }
  }
}
