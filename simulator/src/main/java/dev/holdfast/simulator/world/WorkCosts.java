package dev.holdfast.simulator.world;

/**
 * The simulated time that a node's work takes. With costs a node has a capacity, so a fault leaves
 * a backlog, and work that is repeated or runs cold delays the rest.
 *
 * @param eventNanos of the loop, for each frame, request, tick or finished batch
 * @param turnNanos of a worker, for each turn and each batch. All of a node's workers share one
 *     core
 * @param readNanos of a worker, for each read of the store
 */
public record WorkCosts(long eventNanos, long turnNanos, long readNanos) {
  /** Work takes no time. A worker may instead block at any point, which tries more orders. */
  public static final WorkCosts NONE = new WorkCosts(0, 0, 0);
}
