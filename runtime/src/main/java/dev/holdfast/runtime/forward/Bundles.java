package dev.holdfast.runtime.forward;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Holds the frames between a crowded node and its gatherers for a moment, so that several share a
 * packet. Frames to one node keep their order, whether or not they were meant to wait.
 */
final class Bundles {
  private static final int FRAMES_MAX = 6;
  private static final int BYTES_MAX = 16 << 10;

  /** Counted from the last bundle, so a lone frame does not wait at all. */
  private static final long NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(3);

  private final Network network;
  private final Map<NodeId, Bundle> byNode = new LinkedHashMap<>();

  private static final class Bundle {
    final List<byte[]> frames = new ArrayList<>();
    int bytes;
    long sentAtNanos;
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
      bundle.sentAtNanos = nowNanos - NANOS_MAX;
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
          || (count > 0 && nowNanos - bundle.sentAtNanos >= NANOS_MAX)) {
        bundle.frames.forEach(frame -> network.send(to, Network.Lane.LIVE, frame));
        bundle.frames.clear();
        bundle.bytes = 0;
        bundle.sentAtNanos = nowNanos;
      }
    });
  }

  /** Stops bundling for the nodes to which nothing has been added since then. */
  void forgetUnusedSince(long thenNanos) {
    byNode.values().removeIf(it -> it.frames.isEmpty() && it.wantedAtNanos - thenNanos < 0);
  }
}
