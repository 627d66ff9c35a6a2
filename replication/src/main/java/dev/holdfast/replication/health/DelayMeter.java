package dev.holdfast.replication.health;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.CpuGauge;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Measures this node's delays and load in periods of half a second, and trades them with its peers.
 *
 * <p>It gives two figures for a window of six periods. A node judges itself by the delay that it
 * has {@linkplain #sustained sustained}, and others by nearly their {@linkplain #recent worst}. So
 * when all nodes slow down or recover together, none takes itself for the only slow one.
 */
public final class DelayMeter {
  static final int WINDOW_PERIODS = 6;

  private static final int HEARTBEATS_PER_PERIOD = 5;
  private static final int SUSTAINED_RANK = 4;

  /** The worst period is left out, so that one hiccup does not make a healthy node look slow. */
  private static final int RECENT_RANK = 2;

  /** A loop that runs this much delays its own heartbeats and syncs, and would on any node. */
  private static final double SATURATED_SHARE = 0.8;

  private final LongSupplier nanoClock;
  private final long startedAtNanos;
  private final CpuGauge cpu;
  private final long periodMicros;
  private final Mean syncs = new Mean();
  private final Map<NodeId, Neighbour> neighbours = new HashMap<>();
  private final ArrayDeque<Period> window = new ArrayDeque<>();
  private long periodBeganAtMicros;
  private long turns;
  private Delays lastMeasured = Delays.UNKNOWN;
  private Sample sustained = Sample.UNKNOWN;
  private Sample recent = Sample.UNKNOWN;

  private record Period(
      Delays delays, long turnsPerSecond, long cpuWaitPercent, boolean saturated) {}

  private static final class Neighbour {
    final RoundTrip roundTrip = new RoundTrip();
    Sample recent = Sample.UNKNOWN;
    long heardAtMicros;
  }

  /** {@code nanoClock} must run on while the process is stalled. */
  public DelayMeter(LongSupplier nanoClock, CpuGauge cpu, long heartbeatNanos) {
    this.nanoClock = nanoClock;
    this.cpu = cpu;
    startedAtNanos = nanoClock.getAsLong();
    periodMicros = HEARTBEATS_PER_PERIOD * heartbeatNanos / 1000;
  }

  /** Returns what a heartbeat to {@code peer} should carry, if it is sent now. */
  public HealthReport reportFor(NodeId peer) {
    long now = nowMicros();
    Neighbour neighbour = neighbours.get(peer);
    return new HealthReport(
        now, neighbour == null ? 0 : neighbour.roundTrip.echoMicros(now), recent);
  }

  public void onReport(NodeId from, HealthReport report) {
    Neighbour neighbour = neighbours.computeIfAbsent(from, _ -> new Neighbour());
    neighbour.heardAtMicros = nowMicros();
    neighbour.roundTrip.onHeartbeat(report, neighbour.heardAtMicros);
    neighbour.recent = report.recent();
  }

  /** Notes that a sync of the log begins, and returns what to run when it has ended. */
  public Runnable timeSync() {
    long beganAtMicros = nowMicros();
    return () -> syncs.add(nowMicros() - beganAtMicros);
  }

  public void countTurns(int more) {
    turns += more;
  }

  /** Returns whether a period has ended, so that there are new figures. */
  public boolean tick() {
    long now = nowMicros();
    if (now - periodBeganAtMicros < periodMicros) {
      return false;
    }
    neighbours.values().removeIf(it -> now - it.heardAtMicros > WINDOW_PERIODS * periodMicros);
    window.add(endPeriod(now - periodBeganAtMicros));
    periodBeganAtMicros = now;
    if (window.size() > WINDOW_PERIODS) {
      window.remove();
    }
    summarize();
    return true;
  }

  /** Returns the second worst delays of the window, or the last that there were if it has none. */
  public Sample recent() {
    return recent;
  }

  /** Returns whether a peer has lately said that its loop waits for a core half of the time. */
  public boolean isShortOfCpu(NodeId peer) {
    return recentOf(peer).isShortOfCpu();
  }

  /**
   * Returns the delays that most periods of the window had, although the loop had time to spare.
   */
  Sample sustained() {
    return sustained;
  }

  Sample recentOf(NodeId peer) {
    Neighbour neighbour = neighbours.get(peer);
    return neighbour == null ? Sample.UNKNOWN : neighbour.recent;
  }

  List<Sample> recentOfPeers() {
    return neighbours.values().stream().map(it -> it.recent).toList();
  }

  private Period endPeriod(long elapsedMicros) {
    CpuGauge.Usage usage = cpu.read();
    long elapsedNanos = 1000 * elapsedMicros;
    // An idle loop does little but wake up, which would make any core look slow.
    long runNanos = Math.max(usage.runNanos(), elapsedNanos / 100);
    long cpuMicros = Math.max(1, 1000 * usage.waitNanos() / runNanos);
    long turnsPerSecond = turns * 1_000_000 / elapsedMicros;
    turns = 0;
    return new Period(
        new Delays(takeRoundTripMicros(), syncs.takeMicros(), cpuMicros),
        turnsPerSecond,
        100 * usage.waitNanos() / elapsedNanos,
        runNanos >= SATURATED_SHARE * elapsedNanos);
  }

  private void summarize() {
    long load = window.stream().mapToLong(Period::turnsPerSecond).sum() / window.size();
    long waited = window.stream().mapToLong(Period::cpuWaitPercent).sum() / window.size();
    List<Delays> all = window.stream().map(Period::delays).toList();
    List<Delays> unsaturated =
        window.stream().filter(it -> !it.saturated()).map(Period::delays).toList();
    // An idle node syncs nothing, but its peers must still know that it could take their shards.
    lastMeasured = all.getLast().orElse(lastMeasured);
    recent = new Sample(Delays.ranked(all, RECENT_RANK).orElse(lastMeasured), load, waited);
    sustained = new Sample(Delays.ranked(unsaturated, SUSTAINED_RANK), load, waited);
  }

  /**
   * A slow peer lengthens one round trip, and a slow node all of them, so the nearer peers count.
   */
  private long takeRoundTripMicros() {
    long[] means =
        neighbours.values().stream()
            .mapToLong(it -> it.roundTrip.takeMeanMicros())
            .filter(micros -> micros > 0)
            .sorted()
            .toArray();
    return means.length == 0 ? 0 : means[(means.length - 1) / 3];
  }

  private long nowMicros() {
    return (nanoClock.getAsLong() - startedAtNanos) / 1000;
  }
}
