package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Puts frames back in order when their sender has changed its way, from a gatherer or to one. A
 * frame that passed another would otherwise show as a loss, and every unanswered request would be
 * sent again: more work for a crowded owner, and a 503 for each that it then refused.
 */
final class Resequencer {
  /** Counted from the old way's last frame, so one that has long been silent is not waited for. */
  private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final int HELD_BYTES_MAX = 4 << 20;

  /**
   * A frame that has been read.
   *
   * @param via the node on whose link it came
   */
  record Frame(
      Peer from, NodeId via, Channel.Header header, List<ForwardMessage> messages, int bytes) {}

  private record Early(long sinceNanos, long run, TreeMap<Long, Frame> byNumber) {}

  private final Channels channels;
  private final Consumer<Frame> receiver;
  private final Map<NodeId, Early> early = new LinkedHashMap<>();
  private int heldBytes;

  Resequencer(Channels channels, Consumer<Frame> receiver) {
    this.channels = channels;
    this.receiver = receiver;
  }

  /** Passes a frame on, unless it may have passed others. */
  void add(Frame frame, long nowNanos) {
    NodeId node = frame.from.node();
    Channel channel = channels.to(node);
    Early held = early.isEmpty() ? null : early.get(node);
    boolean skips = channel.skips(frame.from.run(), frame.header);
    if (held == null && skips && !frame.via.equals(channel.lastVia())) {
      held = new Early(channel.lastAtNanos(), frame.from.run(), new TreeMap<>());
      early.put(node, held);
    }
    channel.onArrival(frame.via, nowNanos);
    if (held == null || !skips || held.run != frame.from.run()) {
      receiver.accept(frame);
    } else if (held.byNumber.putIfAbsent(frame.header.number(), frame) == null) {
      heldBytes += frame.bytes;
    }
    if (held != null) {
      release(node, held, heldBytes > HELD_BYTES_MAX);
    }
  }

  boolean isEmpty() {
    return early.isEmpty();
  }

  /** Gives up on the frames that have not come. */
  void tick(long nowNanos) {
    if (!early.isEmpty()) {
      new LinkedHashMap<>(early)
          .forEach((node, held) -> release(node, held, nowNanos - held.sinceNanos >= WAIT_NANOS));
    }
  }

  private void release(NodeId node, Early held, boolean all) {
    Channel channel = channels.to(node);
    while (!held.byNumber.isEmpty()) {
      Frame first = held.byNumber.firstEntry().getValue();
      if (!all && channel.skips(held.run, first.header)) {
        return;
      }
      held.byNumber.pollFirstEntry();
      heldBytes -= first.bytes;
      receiver.accept(first);
    }
    early.remove(node);
  }
}
