package dev.holdfast.faults;

import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.history.Event.NewEpoch;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.load.Load;
import dev.holdfast.faults.load.Load.Target;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;

/**
 * Keeps asking every node for the epochs of the shows whose holds can expire, and records each
 * change. The recorded faults would not do, because the balancer moves shows between them too.
 */
final class EpochWatch implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);

  private final Cluster cluster;
  private final Load load;
  private final Recorder recorder;
  private final long beganAt = Time.now();
  private final Map<Target, Long> newestEpochs = new HashMap<>();
  private volatile boolean closed;

  EpochWatch(Cluster cluster, Load load, Recorder recorder) {
    this.cluster = cluster;
    this.load = load;
    this.recorder = recorder;
    Thread.startVirtualThread(this::followNodes);
  }

  @Override
  public synchronized void close() {
    closed = true;
  }

  /** Each node is asked by a thread of its own, so that a paused one keeps no other waiting. */
  private void followNodes() {
    var known = new HashSet<Node>();
    for (; !closed; Time.sleep(POLL)) {
      for (Node node : cluster.nodes()) {
        if (known.add(node)) {
          Thread.startVirtualThread(() -> keepAsking(node));
        }
      }
    }
  }

  private void keepAsking(Node node) {
    var lastTold = new HashMap<Target, Long>();
    for (; !closed; Time.sleep(POLL)) {
      for (Target show : load.showsWithBriefHolds()) {
        long asked = Time.now();
        if (closed) {
          return;
        }
        cluster
            .placement(node, show.type(), show.name())
            .ifPresent(placement -> {
              saw(show, placement.epoch(), lastTold.getOrDefault(show, beganAt));
              lastTold.put(show, asked);
            });
      }
    }
  }

  /** The first epoch that is seen counts as new, since the show may have had another before it. */
  private synchronized void saw(Target show, long epoch, long unawareAt) {
    if (!closed && epoch > newestEpochs.getOrDefault(show, -1L)) {
      newestEpochs.put(show, epoch);
      recorder.note(new NewEpoch(unawareAt, Time.now(), show.name(), epoch));
    }
  }
}
