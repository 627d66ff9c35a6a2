package dev.holdfast.replication.health;

/**
 * Times the round trip to one peer with the heartbeats that are sent anyway, as TCP's timestamps do
 * (RFC 7323). Each heartbeat has its sender's time, and echoes one of the receiver's, plus the time
 * for which the sender held it. So the two clocks need not agree.
 */
final class RoundTrip {
  private final Mean mean = new Mean();

  /** The peer's time in the heartbeat that is to be echoed, less this node's when it arrived. */
  private long offsetMicros;

  private boolean heard;
  private boolean awaitsEcho;

  void onHeartbeat(HealthReport report, long nowMicros) {
    // Of several that arrive together, the first has been held up for longest.
    if (!awaitsEcho) {
      offsetMicros = report.sentAtMicros() - nowMicros;
      heard = true;
      awaitsEcho = true;
    }
    // An echo from the future is of this node's last run.
    if (report.echoMicros() > 0 && report.echoMicros() <= nowMicros) {
      mean.add(nowMicros - report.echoMicros());
    }
  }

  /** Returns the echo for a heartbeat that is sent now, or 0 if there is nothing to echo. */
  long echoMicros(long nowMicros) {
    awaitsEcho = false;
    return heard ? nowMicros + offsetMicros : 0;
  }

  /** Returns the mean round trip since the last call, or 0 if none has ended. */
  long takeMeanMicros() {
    return mean.takeMicros();
  }
}
