package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Decides whether this node is <em>crowded</em>, and if so which of the nodes that send it requests
 * are to gather for the rest. Gathering adds two hops and a wait to every request, so it must save
 * this node most of its packets: there must be many senders, and many small frames.
 */
final class Gatherers {
  /** With the shipped fan-out of 20 this makes 5,000 frames a second. */
  private static final int FRAMES_PER_SECOND_AND_FAN_OUT = 250;

  /** Larger frames cost more for their bytes than for their packets, and would fill gatherers. */
  private static final int MEAN_BYTES_MAX = 4 << 10;

  /** Among so many, a sale adds a third to a small host's packets. More would hardly bundle. */
  private static final int GATHERERS_MAX = 32;

  private static final int SENDERS_PER_GATHERER_MIN = 4;

  /** A stall of this node's own is not the end of its crowd. */
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeId self;
  private final int fanOut;

  /** Fewer senders batch by themselves, and a second host on their way only adds its stalls. */
  private final int directSendersMax;

  private final Predicate<NodeId> isAble;
  private final Map<NodeId, Long> sendersHeardAtNanos = new LinkedHashMap<>();
  private final List<NodeId> chosen = new ArrayList<>();
  private long frames;
  private long bytes;
  private long paidAtNanos;
  private int turn;

  /**
   * @param fanOut scales the thresholds. With the shipped 20, up to 100 senders are served directly
   * @param isAble whether a node knows how to gather and be gathered
   */
  Gatherers(NodeId self, int fanOut, Predicate<NodeId> isAble) {
    this.self = self;
    this.fanOut = fanOut;
    directSendersMax = Math.max(fanOut, fanOut * fanOut / SENDERS_PER_GATHERER_MIN);
    this.isAble = isAble;
  }

  /** A frame of requests has come from a node, by whatever way. */
  void onRequests(NodeId from, int frameBytes, long nowNanos) {
    sendersHeardAtNanos.put(from, nowNanos);
    frames++;
    bytes += frameBytes;
  }

  /** A gatherer has passed something on, so it lives, though it may have no clients itself. */
  void onPassedBy(NodeId gatherer, long nowNanos) {
    sendersHeardAtNanos.put(gatherer, nowNanos);
  }

  void onReplies(int frameBytes) {
    bytes += frameBytes;
  }

  void onLoss(NodeId node) {
    sendersHeardAtNanos.remove(node);
    chosen.remove(node);
  }

  boolean isCrowded() {
    return !chosen.isEmpty();
  }

  /** Returns the senders that have been heard since then, and are not gatherers. */
  List<NodeId> othersSince(long thenNanos) {
    return sendersHeardAtNanos.entrySet().stream()
        .filter(sender -> sender.getValue() - thenNanos >= 0)
        .map(Map.Entry::getKey)
        .filter(node -> !chosen.contains(node) && isAble.test(node))
        .toList();
  }

  /** Returns each gatherer in turn, so a node that cannot reach one is soon offered another. */
  NodeId next() {
    return chosen.get(Math.floorMod(turn++, chosen.size()));
  }

  /** Judges the frames of the last {@code elapsedNanos}, and replaces silent gatherers. */
  void review(long nowNanos, long elapsedNanos, long silenceNanos) {
    sendersHeardAtNanos.values().removeIf(atNanos -> nowNanos - atNanos > silenceNanos);
    int senders = sendersHeardAtNanos.size();
    // Half as much keeps it going, as entry nodes send less once they must wait.
    double perFanOut = frames * 1e9 / elapsedNanos / fanOut * (isCrowded() ? 2 : 1);
    boolean pays =
        senders * (isCrowded() ? 2 : 1) > directSendersMax
            && perFanOut >= FRAMES_PER_SECOND_AND_FAN_OUT
            && bytes <= frames * MEAN_BYTES_MAX;
    frames = 0;
    bytes = 0;
    chosen.retainAll(sendersHeardAtNanos.keySet());
    if (pays) {
      paidAtNanos = nowNanos;
      int wanted = Math.clamp(senders / SENDERS_PER_GATHERER_MIN, 1, GATHERERS_MAX);
      chooseUpTo(wanted, othersSince(nowNanos - elapsedNanos));
    } else if (nowNanos - paidAtNanos > MEMORY_NANOS) {
      chosen.clear();
    }
  }

  /** Each crowded node has its own order, so that no few nodes gather for all. */
  private void chooseUpTo(int wanted, List<NodeId> candidates) {
    if (chosen.size() < wanted) {
      candidates.stream()
          .sorted(Comparator.comparingInt(node -> (node + " " + self).hashCode() * 0x9E3779B9))
          .limit(wanted - chosen.size())
          .forEach(chosen::add);
    }
  }
}
