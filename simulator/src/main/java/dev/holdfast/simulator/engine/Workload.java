package dev.holdfast.simulator.engine;

/** Where the holds go. Every hold is charged and paid. */
enum Workload {
  /** All are on one show, and name no account. */
  HOT(0),
  /**
   * All are on one show, and as in the sale, most send a ticket to an account that is not loaded.
   */
  TICKETS(0.6),
  /** Each is on a show of its own, which is not loaded. */
  COLD(0),
  /** As {@link #HOT}, but the provider is down until the last hold has been made. */
  OUTAGE(0),
  /** As {@link #OUTAGE}, and a new owner then has to send all the charges. */
  TAKEOVER(0);

  final double ticketsPerHold;

  Workload(double ticketsPerHold) {
    this.ticketsPerHold = ticketsPerHold;
  }
}
