package dev.holdfast.server.process;

/** Variants take turns by the wall clock. */
public final class Knob {
  private static final String[] VARIANTS = System.getenv().getOrDefault("KNOBS", "-").split(",");

  private Knob() {}

  public static boolean on(char letter) {
    return VARIANTS[(int) (System.currentTimeMillis() / 500 % VARIANTS.length)].indexOf(letter) >= 0;
  }
}
