package dev.holdfast.replication;

/** For a trial: variants take turns by the wall clock, four seconds each. */
public final class Knobs {
  private static final String[] TURNS = System.getProperty("turns", "-").split(",");

  private Knobs() {}

  public static boolean on(char knob) {
    return TURNS[(int) (System.currentTimeMillis() / 4000 % TURNS.length)].indexOf(knob) >= 0;
  }
}
