package dev.holdfast.simulator.world;

/**
 * The processor time that a node's work takes. A machine has one core for its loop, and one for all
 * of its workers.
 *
 * @param eventNanos on the loop, for each request, frame, tick or posted task
 * @param byteNanos on the loop, for each byte of a frame that arrives
 * @param turnNanos on a worker, for each turn
 * @param readNanos on a worker, for each read of the store
 */
public record Costs(long eventNanos, long byteNanos, long turnNanos, long readNanos) {
  /** Work takes no time, so no load is too much. */
  public static final Costs NONE = new Costs(0, 0, 0, 0);
}
