package dev.holdfast.server.http;

/**
 * The time by which keys are dated and judged: the wall clock, corrected by those of the node's
 * peers. Like the wall clock, it is the whole process's.
 */
public final class KeyClock {
  private static volatile long correctionMillis;

  private KeyClock() {}

  public static void correctBy(long millis) {
    correctionMillis = millis;
  }

  static long at(long wallMillis) {
    return wallMillis + correctionMillis;
  }
}
