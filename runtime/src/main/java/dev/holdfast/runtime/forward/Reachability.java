package dev.holdfast.runtime.forward;

import dev.holdfast.replication.Replicator;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.runtime.port.Clock;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides whether this node is cut off, so that clients would be better served by any other. Safety
 * does not depend on the verdict.
 *
 * <p>A node's <em>peers</em> are the voters of its shards, itself among them. It is cut off when it
 * hears fewer than half of them, and that leaves one of those shards without a majority. The first
 * condition spares the nodes around one dead shard. The second spares those whose peers were mostly
 * in one dead zone. Neither asks who owns a shard, or whether the coordinator is there.
 */
public final class Reachability {
  private static final long CHECK_NANOS = 250_000_000;

  /** Silence is counted in checks, so that a node which was itself paused blames nobody. */
  private static final int SILENT_CHECKS_MAX = 8;

  /** Heartbeats come more often than this, so only a node that sends none is ever pinged. */
  private static final int SILENT_CHECKS_UNTIL_PING = 2;

  /** A node without a replica judges by this many shards, from all over the map. */
  private static final int SAMPLED_SHARDS = 8;

  private final Replicator replicator;
  private final Forwarder forwarder;
  private final Clock clock;
  private final Set<NodeId> heardSinceCheck = new HashSet<>();
  private Map<NodeId, Integer> silentChecks = new HashMap<>();
  private long checkAtNanos;
  private volatile boolean cutOff;

  /** Makes the judge for the node of {@code replicator}, which at first is not cut off. */
  public Reachability(Replicator replicator, Forwarder forwarder, Clock clock) {
    this.replicator = replicator;
    this.forwarder = forwarder;
    this.clock = clock;
    checkAtNanos = clock.nanos();
  }

  /** A frame of any kind has come from a node, by any way. */
  public void onHeard(NodeId node) {
    heardSinceCheck.add(node);
  }

  /** Returns the latest verdict. This alone may be called off the loop. */
  public boolean isCutOff() {
    return cutOff;
  }

  /** Judges anew, if that is due. */
  public void tick() {
    long now = clock.nanos();
    if (now - checkAtNanos >= 0) {
      checkAtNanos = now + CHECK_NANOS;
      List<List<NodeId>> electorates = shards().stream().map(this::votersOf).toList();
      List<NodeId> peers = electorates.stream().flatMap(List::stream).distinct().toList();
      countSilence(peers);
      cutOff = hearsMinorityOf(peers) && electorates.stream().anyMatch(this::hearsMinorityOf);
    }
  }

  private List<ShardRecord> shards() {
    List<ShardRecord> own = replicator.records();
    if (!own.isEmpty()) {
      return own;
    }
    ShardMap map = replicator.map();
    return IntStream.range(0, SAMPLED_SHARDS)
        .mapToObj(sample -> map.record(sample * map.shardCount() / SAMPLED_SHARDS))
        .filter(Objects::nonNull)
        .toList();
  }

  /** A node that was declared lost is known to be off, so its silence says nothing of this one. */
  private List<NodeId> votersOf(ShardRecord shard) {
    return shard.electors().stream().filter(node -> !replicator.isBarred(node)).toList();
  }

  /** Any node answers an inquiry about any shard, which makes that serve as a ping. */
  private void countSilence(List<NodeId> peers) {
    heardSinceCheck.add(replicator.self().node());
    var counted = new HashMap<NodeId, Integer>();
    for (NodeId peer : peers) {
      int checks = heardSinceCheck.contains(peer) ? 0 : silentChecks.getOrDefault(peer, 0) + 1;
      counted.put(peer, checks);
      if (checks >= SILENT_CHECKS_UNTIL_PING) {
        forwarder.send(peer, new Note.Inquiry(0));
      }
    }
    silentChecks = counted;
    heardSinceCheck.clear();
  }

  private boolean hearsMinorityOf(List<NodeId> nodes) {
    long heard =
        nodes.stream()
            .filter(node -> silentChecks.getOrDefault(node, 0) < SILENT_CHECKS_MAX)
            .count();
    return 2 * heard < nodes.size();
  }
}
