package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Traffic;
import java.util.List;

/**
 * How buyers behave.
 *
 * @param connections for each worker and traffic, or 0 to go by the rate
 * @param retryRefusals if false, a 429 to a first attempt is the request's answer
 * @param toOwners whose buyers know the map, and go straight to a show's owner
 */
public record ClientSettings(
    int connections,
    long attemptTimeoutMicros,
    long patienceMicros,
    boolean retryRefusals,
    List<Traffic> toOwners) {
  private static final int RATIONS = 32;

  /**
   * By default, enough for 50 ms of requests to be under way at once. Background shows get half a
   * second, or those of one stalled node would take every connection and delay all the rest.
   */
  int connectionsPerLane(Plan plan, Traffic traffic) {
    int share = traffic == Traffic.OTHERS && plan.payments() ? 2 : 20;
    int perWorker =
        connections > 0
            ? connections
            : Math.clamp(plan.rate(traffic) / plan.workers() / share, 64, 8000);
    return Math.ceilDiv(perWorker, plan.lanesPerWorker(traffic));
  }

  /** Only background shows are rationed, by the same reasoning. */
  int callsPerShow(Plan plan, Traffic traffic) {
    return traffic == Traffic.OTHERS && plan.payments()
        ? Math.max(RATIONS, connectionsPerLane(plan, traffic) / RATIONS)
        : Integer.MAX_VALUE;
  }
}
