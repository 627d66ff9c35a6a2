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
 * @param browsers whether buyers are as blunt as browsers. Each attempt then goes to a node drawn
 *     at random, however slow that node has been, and a refused one is repeated at once
 * @param realTime whether the threads that keep time run ahead of all others, as they must when the
 *     benchmark itself makes the host busy
 */
public record ClientSettings(
    int connections,
    long attemptTimeoutMicros,
    long patienceMicros,
    boolean retryRefusals,
    List<Traffic> toOwners,
    boolean browsers,
    boolean realTime) {
  private static final int RATIONS = 32;

  /**
   * By default, enough for 50 ms of requests to be under way at once, or 160 ms of browsers'.
   * Beside a hot show, the other traffic gets half a second, or one stalled node would delay all of
   * it.
   */
  int connectionsPerLane(Plan plan, Traffic traffic) {
    boolean holds = traffic == Traffic.HOT || traffic == Traffic.OTHERS;
    int most = holds ? 8000 : traffic == Traffic.CROWD ? 4000 : 1000;
    double seconds = traffic != Traffic.HOT && plan.payments() ? 0.5 : browsers ? 0.16 : 0.05;
    double rate = plan.rate(traffic) * (traffic == Traffic.HOT ? plan.hot().tour().factor() : 1);
    int perWorker =
        connections > 0 && holds
            ? connections
            : Math.clamp((long) (rate / plan.workers() * seconds), 64, most);
    return Math.ceilDiv(perWorker, plan.lanesPerWorker(traffic));
  }

  /** Only background shows are rationed, by the same reasoning. */
  int callsPerShow(Plan plan, Traffic traffic) {
    return traffic == Traffic.OTHERS && plan.payments()
        ? Math.max(RATIONS, connectionsPerLane(plan, traffic) / RATIONS)
        : Integer.MAX_VALUE;
  }
}
