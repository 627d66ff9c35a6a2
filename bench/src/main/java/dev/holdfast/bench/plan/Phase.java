package dev.holdfast.bench.plan;

/** Mixes take turns by the wall clock, for 1.5 s each. Such a run cannot be audited. */
public final class Phase {
  private static final String[] MIXES = System.getenv().getOrDefault("MIXES", "-").split(",");

  private Phase() {}

  public static boolean lacks(char letter) {
    return MIXES[(int) (System.currentTimeMillis() / 1500 % MIXES.length)].indexOf(letter) >= 0;
  }
}
