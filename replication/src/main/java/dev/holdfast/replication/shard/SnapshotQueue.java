package dev.holdfast.replication.shard;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds the copies that a node's owners are bringing up on any one other node. Each keeps its
 * owner awake, so thousands would fill the loop, and all would crawl. An owner that waits here
 * rests, and costs nothing. See journal/healing-many-shards.md.
 *
 * <p>Shards that somebody is waiting for go first, and have places of their own, so that no long
 * transfer holds them up. Shards that are shut come next.
 */
final class SnapshotQueue {
  /** What one copy's frames may come to, without its rows. Those under way fit in one batch. */
  private static final int COPY_BYTES = 512;

  private final int placesMax;
  private final Map<NodeId, Receiver> receivers = new LinkedHashMap<>();

  private final class Receiver {
    final Set<FollowerProgress> active = new LinkedHashSet<>();
    final SequencedSet<FollowerProgress> wanted = new LinkedHashSet<>();
    final SequencedSet<FollowerProgress> others = new LinkedHashSet<>();

    /** Returns whether it has nothing left to do. */
    boolean advance() {
      active.removeIf(FollowerProgress::hasUsedItsTurn);
      admit(wanted, 2 * placesMax);
      admit(others, placesMax);
      return active.isEmpty();
    }

    void admit(SequencedSet<FollowerProgress> line, int activeMax) {
      while (active.size() < activeMax && !line.isEmpty()) {
        FollowerProgress next = line.removeFirst();
        active.add(next);
        next.onTurn();
      }
    }
  }

  SnapshotQueue(Settings settings) {
    placesMax = Math.max(1, settings.batchBytes() / COPY_BYTES);
  }

  /** Returns whether a snapshot may begin now. If not, the member will be told of its turn. */
  boolean enter(NodeId node, FollowerProgress member, boolean isShut) {
    Receiver to = receivers.computeIfAbsent(node, _ -> new Receiver());
    if (to.active.contains(member) || (to.active.size() < placesMax && to.others.isEmpty())) {
      to.active.add(member);
      return true;
    }
    if (isShut) {
      to.others.addFirst(member);
    } else {
      to.others.addLast(member);
    }
    return false;
  }

  void hurry(NodeId node, FollowerProgress member) {
    Receiver to = receivers.get(node);
    if (to != null && to.others.remove(member)) {
      to.wanted.add(member);
    }
  }

  /** Takes a member out of the line. A place that it has comes free by itself. */
  void leave(NodeId node, FollowerProgress member) {
    Receiver to = receivers.get(node);
    if (to != null) {
      to.wanted.remove(member);
      to.others.remove(member);
    }
  }

  /** Fills the places that have come free. To be called with each tick. */
  void admit() {
    receivers.values().removeIf(Receiver::advance);
  }
}
