package dev.holdfast.runtime.port;

/**
 * The task that runs one object's turns. The workers are given the same instance each time, so they
 * can keep a hot object on one thread.
 */
public interface ObjectTask extends Runnable {
  /** How fast the object was running turns when it last had any. Any thread may ask. */
  long turnsPerSecond();
}
