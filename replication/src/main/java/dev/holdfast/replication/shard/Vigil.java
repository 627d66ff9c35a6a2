package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/**
 * Keeps watch for the replicas that rest, and are not ticked. An event of a replica's own wakes it.
 * All else that it depends on is the node's, so that is looked at once for all of them.
 *
 * <p>A few are also looked in on in turn, which makes a forgotten wake-up a delay and not a hang.
 * See journal/idle-shards.md.
 */
public final class Vigil {
  /** The turns of all the replicas take at least so many heartbeats. */
  private static final int HEARTBEATS_PER_ROUND = 50;

  private static final int TURNS_PER_HEARTBEAT_MAX = 64;

  private final Host host;
  private final NavigableMap<Integer, Replica> replicas;
  private Circumstances last = new Circumstances(0, List.of(), List.of(), Set.of(), false);
  private int lastShard = -1;
  private int turnCredit;

  /** Those that the present look at all has yet to reach. */
  private final ArrayDeque<Replica> unswept = new ArrayDeque<>();

  private boolean isSweepOwed;
  private long sweptAt;

  /**
   * @param comebacks tells of a node that was down only between two looks
   * @param arriving those of the nodes that are down from which a long frame is on its way
   */
  private record Circumstances(
      long comebacks,
      List<NodeId> down,
      List<NodeId> arriving,
      Set<NodeId> outOfDisk,
      boolean isLeaving) {}

  /** {@code replicas} is a live view of the node's replicas, by shard. */
  public Vigil(Host host, NavigableMap<Integer, Replica> replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  /** To be called before each heartbeat. */
  public void look() {
    host.hearings.wakeTheUnheard();
    Circumstances now = circumstances();
    if (!now.equals(last) || isDueToShed()) {
      last = now;
      isSweepOwed = true;
    } else {
      lookInOnAFew();
    }
  }

  /** To be called with each tick, after any {@link #look}. A look at all may take many. */
  public void sweep() {
    if (isSweepOwed && unswept.isEmpty()) {
      isSweepOwed = false;
      sweptAt = host.now();
      unswept.addAll(replicas.values());
    }
    for (int left = Math.min(unswept.size(), host.visitsPerTickMax()); left > 0; left--) {
      unswept.remove().lookIn();
    }
  }

  public boolean isSweeping() {
    return isSweepOwed || !unswept.isEmpty();
  }

  /** A starved node may find nobody to shed to, and must not spend its little time on asking. */
  private boolean isDueToShed() {
    long heartbeats = replicas.size() / host.visitsPerTickMax();
    return host.probation.shouldShed()
        && host.hasPassed(heartbeats * host.settings.heartbeatNanos(), sweptAt);
  }

  private Circumstances circumstances() {
    var down = new ArrayList<>(host.neighbours().nodes());
    down.removeIf(host.liveness::isUp);
    List<NodeId> arriving = down.stream().filter(host::isReceiving).toList();
    return new Circumstances(
        host.liveness.comebacks(), down, arriving, host.outOfDisk(), host.isLeaving());
  }

  private void lookInOnAFew() {
    turnCredit += Math.min(replicas.size(), TURNS_PER_HEARTBEAT_MAX * HEARTBEATS_PER_ROUND);
    for (; turnCredit >= HEARTBEATS_PER_ROUND; turnCredit -= HEARTBEATS_PER_ROUND) {
      Map.Entry<Integer, Replica> next = replicas.higherEntry(lastShard);
      next = next == null ? replicas.firstEntry() : next;
      lastShard = next.getKey();
      next.getValue().lookIn();
    }
  }
}
