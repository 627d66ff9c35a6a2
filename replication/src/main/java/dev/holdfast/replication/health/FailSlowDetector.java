package dev.holdfast.replication.health;

import dev.holdfast.replication.cluster.NodeId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds this node slow if one of its delays is much worse than that of at least half of its peers,
 * and its load is not the reason. Only comparisons count, so nobody is slow when everybody is.
 *
 * <p>A crowd that fills a host looks just like a bad host, and would follow the shards wherever
 * they went. So there must be evidence that the load can be carried: a peer is doing much better
 * under as much load, or this node was a moment ago.
 */
public final class FailSlowDetector {
  /** For so many periods, a node's own past counts as evidence. */
  private static final int HISTORY_PERIODS = 4 * DelayMeter.WINDOW_PERIODS;

  /** After so many periods as an outlier with no evidence, only a move can show the reason. */
  private static final int TRIAL_PERIODS = 10 * DelayMeter.WINDOW_PERIODS;

  private final DelayMeter meter;
  private final ArrayDeque<Sample> history = new ArrayDeque<>();
  private int periodsAsOutlier;
  private @Nullable Resource slowResource;

  public FailSlowDetector(DelayMeter meter) {
    this.meter = meter;
  }

  /**
   * Judges the node anew. Once it is slow, it stays so until it is no longer an outlier.
   *
   * @param mayTry whether it may be found slow without evidence. That must be rare, or a crowd
   *     would drive its shard from node to node.
   */
  public void onPeriod(boolean mayTry) {
    List<Resource> outliers = Stream.of(Resource.values()).filter(this::isOutlier).toList();
    periodsAsOutlier = outliers.isEmpty() ? 0 : periodsAsOutlier + 1;
    boolean needsEvidence = slowResource == null && !(mayTry && periodsAsOutlier >= TRIAL_PERIODS);
    slowResource =
        outliers.stream().filter(it -> !needsEvidence || hasEvidence(it)).findFirst().orElse(null);
    history.add(meter.recent());
    if (history.size() > HISTORY_PERIODS) {
      history.remove();
    }
  }

  /** Returns what makes this node slow, or null if it is not. */
  public @Nullable Resource slowResource() {
    return slowResource;
  }

  /** Returns whether this node is slow, in a way in which {@code peer} is not. */
  public boolean isMuchSlowerThan(NodeId peer) {
    return slowResource != null
        && meter.sustained().isMuchWorseThan(meter.recentOf(peer), slowResource);
  }

  private boolean isOutlier(Resource resource) {
    List<Sample> peers =
        meter.recentOfPeers().stream().filter(it -> it.delays().micros(resource) > 0).toList();
    long better =
        peers.stream().filter(it -> meter.sustained().isMuchWorseThan(it, resource)).count();
    return better > 0 && 2 * better >= peers.size();
  }

  private boolean hasEvidence(Resource resource) {
    Sample own = meter.sustained();
    // Followers sync as much as their owner. A late loop would make heartbeats as late as syncs.
    if (resource == Resource.DISK
        && resource.isMuchWorse(own.delays().diskMicros(), own.delays().networkMicros())) {
      return true;
    }
    return Stream.concat(meter.recentOfPeers().stream(), history.stream())
        .anyMatch(other -> own.isNoBusierThan(other) && own.isMuchWorseThan(other, resource));
  }
}
