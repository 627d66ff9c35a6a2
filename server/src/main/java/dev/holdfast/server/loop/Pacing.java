package dev.holdfast.server.loop;

/** Says when a thread should nap for a beat, instead of being woken for each piece of work. */
public interface Pacing {
  long beatNanos();

  /** Whether work comes often enough that a nap would gather several pieces. Any thread may ask. */
  boolean isBrisk();

  /** Work has begun after a wait. */
  default void began(long nowNanos) {}

  /** More work was found waiting. */
  default void wentOn() {}
}
