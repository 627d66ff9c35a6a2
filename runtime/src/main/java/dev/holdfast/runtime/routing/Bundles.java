package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Holds the frames between a crowded node and its gatherers for a moment, so that several share a
 * packet. Frames to one node keep their order, whether or not they were meant to wait.
 */
final class Bundles {
  private static final int FRAMES_MAX = 6;
  private static final int BYTES_MAX = 16 << 10;

  /** Counted from when the last bundle was due, so a lone frame does not wait at all. */
  private static final long NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(3);

  private final Network network;
  private final Map<NodeId, Bundle> byNode = new LinkedHashMap<>();
  private long alarmAtNanos;

  private static final class Bundle {
    final List<byte[]> frames = new ArrayList<>();
    int bytes;
    long dueAtNanos;
    long wantedAtNanos;
  }

  Bundles(Network network) {
    this.network = network;
  }

  /** Sends a frame with the next bundle. */
  void add(NodeId to, byte[] frame, long nowNanos) {
    Bundle bundle = byNode.get(to);
    if (bundle == null) {
      bundle = new Bundle();
      bundle.dueAtNanos = nowNanos;
      byNode.put(to, bundle);
    }
    bundle.wantedAtNanos = nowNanos;
    send(to, frame);
  }

  /** Sends a frame at once, unless this node is bundling others for the same receiver. */
  void send(NodeId to, byte[] frame) {
    Bundle bundle = byNode.isEmpty() ? null : byNode.get(to);
    if (bundle == null) {
      network.send(to, Network.Lane.LIVE, frame);
    } else {
      bundle.frames.add(frame);
      bundle.bytes += frame.length;
    }
  }

  boolean isBundlingFor(NodeId to) {
    return byNode.containsKey(to);
  }

  boolean isEmpty() {
    return byNode.isEmpty();
  }

  /** Sends the bundles that are full or due. */
  void flush(long nowNanos) {
    byNode.forEach((to, bundle) -> {
      int count = bundle.frames.size();
      if (count >= FRAMES_MAX
          || bundle.bytes >= BYTES_MAX
          || (count > 0 && nowNanos - bundle.dueAtNanos >= 0)) {
        bundle.frames.forEach(frame -> network.send(to, Network.Lane.LIVE, frame));
        bundle.frames.clear();
        bundle.bytes = 0;
        // A loop that was held up sends late. The next bundle must not wait for that delay.
        long lateNanos = Math.min(nowNanos - bundle.dueAtNanos, nowNanos - bundle.wantedAtNanos);
        bundle.dueAtNanos = nowNanos - Math.max(0, lateNanos) + NANOS_MAX;
      }
    });
  }

  /**
   * Has the loop woken once a bundle is a whole period overdue, unless it will be by then. While a
   * crowd lasts, another frame comes sooner and shares the packet.
   */
  void setAlarm(long nowNanos, LongConsumer wakeAfterNanos) {
    long waitNanos = Long.MAX_VALUE;
    for (Bundle bundle : byNode.values()) {
      if (!bundle.frames.isEmpty()) {
        waitNanos = Math.min(waitNanos, Math.max(0, bundle.dueAtNanos + NANOS_MAX - nowNanos));
      }
    }
    long alarmNanos = alarmAtNanos - nowNanos;
    if (waitNanos != Long.MAX_VALUE && (alarmNanos <= 0 || alarmNanos > waitNanos)) {
      alarmAtNanos = nowNanos + waitNanos;
      wakeAfterNanos.accept(waitNanos);
    }
  }

  /** Stops bundling for the nodes to which nothing has been added since then. */
  void forgetUnusedSince(long thenNanos) {
    byNode.values().removeIf(it -> it.frames.isEmpty() && it.wantedAtNanos - thenNanos < 0);
  }
}
