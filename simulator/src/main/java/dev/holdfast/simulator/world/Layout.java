package dev.holdfast.simulator.world;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.replication.Settings;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.simulator.core.Dice;
import java.util.List;

/**
 * A cluster's shape, speed and settings.
 *
 * @param zones how many zones the nodes are dealt out to
 * @param machines how many machines the nodes say that they run on, dealt out likewise
 * @param spares how many of the nodes start with no shard
 * @param hintNanos how late the coordinator may tell nodes of a change
 * @param sessionNanos how long a node may be paused before the coordinator can find it absent
 */
public record Layout(
    int nodes,
    int zones,
    int machines,
    int spares,
    int replicas,
    int shards,
    long latencyNanos,
    long syncNanos,
    long hintNanos,
    Settings settings,
    Limits limits,
    long sessionNanos) {

  /** Outlasts the stalls of a starved node, which therefore stays in the roster. */
  public static final long LONG_SESSION_NANOS = 1_500_000_000;

  /** A few relays form a chain, or a tree, or all hear from the owner. */
  private static final List<Integer> FEED_FAN_OUTS = List.of(1, 1, 2, Limits.DEFAULTS.feedFanOut());

  /** Each node has a machine of its own. */
  public Layout(
      int nodes,
      int zones,
      int spares,
      int replicas,
      int shards,
      long latencyNanos,
      long syncNanos,
      long hintNanos,
      Settings settings,
      Limits limits,
      long sessionNanos) {
    this(
        nodes,
        zones,
        nodes,
        spares,
        replicas,
        shards,
        latencyNanos,
        syncNanos,
        hintNanos,
        settings,
        limits,
        sessionNanos);
  }

  /** Three quick nodes with the settings of production. */
  public static Layout ordinary(int shards) {
    return new Layout(
        3,
        3,
        0,
        3,
        shards,
        micros(200),
        micros(300),
        millis(1),
        Settings.DEFAULTS,
        Limits.DEFAULTS,
        LONG_SESSION_NANOS);
  }

  /** Bounds are tiny, so that a few hundred writes reach what millions do in production. */
  public static Layout draw(Dice dice) {
    int replicas = dice.chance(0.7) ? 3 : 5;
    int extra = dice.pick(List.of(0, 0, 1, 1, 2));
    return new Layout(
        replicas + extra,
        replicas + extra,
        dice.between(0, extra),
        replicas,
        dice.pick(List.of(1, 1, 2, 3, 5)),
        dice.scaled(micros(50), millis(4)),
        dice.scaled(micros(100), millis(4)),
        dice.chance(0.5) ? millis(1) : dice.scaled(millis(100), seconds(5)),
        drawSettings(dice),
        drawLimits(dice),
        dice.chance(0.5) ? 0 : LONG_SESSION_NANOS);
  }

  /** The same speeds and settings, for a cluster of another shape that has no spares. */
  public Layout withShape(int nodes, int replicas, int shards) {
    return new Layout(
        nodes,
        nodes,
        0,
        replicas,
        shards,
        latencyNanos,
        syncNanos,
        hintNanos,
        settings,
        limits,
        sessionNanos);
  }

  /** The same nodes, dealt out to fewer zones and machines. */
  public Layout sharing(int zones, int machines) {
    return new Layout(
        nodes,
        zones,
        machines,
        spares,
        replicas,
        shards,
        latencyNanos,
        syncNanos,
        hintNanos,
        settings,
        limits,
        sessionNanos);
  }

  /** Now and then, where placement has a choice, nodes share machines. */
  public Layout drawSharing(Dice dice) {
    return nodes > replicas && dice.chance(0.25)
        ? sharing(dice.between(1, 2), dice.between(2, nodes - 1))
        : this;
  }

  private static Settings drawSettings(Dice dice) {
    long heartbeat = dice.between(millis(30), millis(100));
    int batchBytes = (int) dice.scaled(200, 16 << 10);
    return new Settings(
        heartbeat,
        heartbeat * dice.between(4, 6),
        heartbeat * dice.between(1, 2),
        heartbeat * dice.between(1, 4),
        dice.scaled(millis(10), millis(300)),
        dice.scaled(seconds(1), seconds(30)),
        dice.scaled(100 << 10, 32 << 20),
        batchBytes,
        batchBytes * dice.scaled(1, 32),
        dice.scaled(2 << 10, 1 << 20),
        dice.scaled(100, 200 << 10),
        dice.scaled(1 << 10, 500 << 10));
  }

  private static Limits drawLimits(Dice dice) {
    long scaleBytes = dice.scaled(2 << 10, 1 << 20);
    return new Limits(
        dice.scaled(millis(300), seconds(10)),
        dice.scaled(millis(20), seconds(1)),
        dice.scaled(millis(5), millis(50)),
        scaleBytes * 4,
        dice.scaled(200, 1 << 20),
        dice.scaled(4 << 10, 4 << 20),
        dice.scaled(millis(20), seconds(10)),
        dice.scaled(1 << 10, 1 << 20),
        scaleBytes * 2,
        Limits.DEFAULTS.nodeViewBytes(),
        dice.pick(FEED_FAN_OUTS),
        dice.scaled(4, 10_000),
        dice.scaled(seconds(40), seconds(3900)));
  }
}
