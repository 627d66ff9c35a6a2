package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Messages that nobody is waiting for. Each leaves with the next other message to its node, and so
 * costs no packet, no system call and no wake-up of its own.
 */
final class Piggyback {
  /** After this long, they leave anyway. */
  static final long WAIT_NANOS_MAX = 20_000_000;

  private final LongSupplier clock;

  /** Each replica has at most one sender waiting for a node. */
  private final SequencedMap<NodeId, Waiting> waitingByNode = new LinkedHashMap<>();

  private final ArrayDeque<Waiting> leaving = new ArrayDeque<>();

  private record Waiting(long since, List<Runnable> senders) {}

  Piggyback(LongSupplier clock) {
    this.clock = clock;
  }

  /** Runs {@code sender} in the next flush that sends anything else to the node. */
  void add(NodeId to, Runnable sender) {
    waitingByNode
        .computeIfAbsent(to, _ -> new Waiting(clock.getAsLong(), new ArrayList<>()))
        .senders
        .add(sender);
  }

  void onSend(NodeId to) {
    Waiting waiting = waitingByNode.remove(to);
    if (waiting != null) {
      leaving.add(waiting);
    }
  }

  void tick() {
    // The map is in order of age.
    for (var oldest = waitingByNode.firstEntry();
        oldest != null && clock.getAsLong() - oldest.getValue().since >= 1_000_000 * dev.holdfast.replication.wire.Knobs.rideMillis;
        oldest = waitingByNode.firstEntry()) {
      onSend(oldest.getKey());
    }
  }

  void flush() {
    while (!leaving.isEmpty()) {
      leaving.remove().senders.forEach(Runnable::run);
    }
  }
}
