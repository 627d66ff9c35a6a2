package dev.holdfast.replication.health;

/**
 * What can make a node slow. Each has a delay that a node measures, and compares with its peers'.
 */
public enum Resource {
  /** The round trip of a heartbeat to the nearer peers. Stalls of the process show here too. */
  NETWORK(10),
  /** The time that a sync of the log takes. */
  DISK(10),
  /** How long the loop waits for a core, for each millisecond that it runs. */
  CPU(1);

  /** Hosts that are meant to be alike differ by a factor of two. */
  private static final int FACTOR = 3;

  private final long marginMicros;

  Resource(long marginMillis) {
    marginMicros = 1000 * marginMillis;
  }

  /** Returns whether one delay is so much worse than another that a handover is worth its cost. */
  boolean isMuchWorse(long micros, long thanMicros) {
    return micros >= FACTOR * thanMicros && micros - thanMicros >= marginMicros;
  }
}
