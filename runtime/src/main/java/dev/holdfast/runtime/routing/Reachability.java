package dev.holdfast.runtime.routing;

import dev.holdfast.replication.Replicator;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.runtime.port.Clock;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether this node is cut off, so that clients would be better served by any other. Safety
 * does not depend on the verdict.
 *
 * <p>A node's <em>peers</em> are the voters of its shards and a dozen others, so in a small cluster
 * all voters. Its own shards alone would not do, since those may lie mostly on its side of a
 * partition. It is cut off when it hears fewer than half of its peers, and that leaves some shard
 * without a majority. The first condition spares the nodes around one dead shard. The second spares
 * those whose peers were mostly in one dead zone. Neither asks who owns a shard, or whether the
 * coordinator is there.
 *
 * <p>A node that is not cut off may still be cut off from one shard, which is judged on request.
 */
public final class Reachability {
  private static final long CHECK_NANOS = 250_000_000;
  private static final long PEERS_NANOS = 8 * CHECK_NANOS;

  /** Heartbeats come more often than this, so only a node that sends none is ever pinged. */
  private static final int SILENT_CHECKS_UNTIL_PING = 2;

  /** About this many peers share no shard with the node. Each costs it two pings a second. */
  private static final int OTHER_PEERS = 12;

  /** Scatters the hashes of names that differ only in their last digit. */
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final Replicator replicator;
  private final Forwarder forwarder;
  private final Clock clock;
  private final NodeSilence byAnyWay;
  private final NodeSilence onOwnLink;
  private final Set<NodeId> askedAboutSinceCheck = new LinkedHashSet<>();
  private Set<NodeId> peers = Set.of();
  private Roster roster;
  private int replicas;
  private boolean arePeersOld = true;
  private long peersAtNanos;
  private long checkAtNanos;
  private volatile boolean cutOff;

  /** Makes the judge for the node of {@code replicator}, which at first is not cut off. */
  public Reachability(Replicator replicator, Forwarder forwarder, Clock clock) {
    this.replicator = replicator;
    this.forwarder = forwarder;
    this.clock = clock;
    byAnyWay = new NodeSilence(replicator.self().node());
    onOwnLink = new NodeSilence(replicator.self().node());
    checkAtNanos = clock.nanos();
    peersAtNanos = checkAtNanos;
    roster = replicator.roster();
    replicator.map().onChange(_ -> arePeersOld = true);
    forwarder.onHeardIndirectly(byAnyWay::onHeard);
  }

  /** A frame of any kind has come on the link from a node. */
  public void onHeard(NodeId node) {
    byAnyWay.onHeard(node);
    onOwnLink.onHeard(node);
  }

  /** A frame has come from a node by way of another. */
  public void onHeardByDetour(NodeId node) {
    byAnyWay.onHeard(node);
  }

  /** Returns the latest verdict. This alone may be called off the loop. */
  public boolean isCutOff() {
    return cutOff;
  }

  /**
   * Returns whether this node hears no majority of a shard's voters, be they dead or out of reach.
   * One that it hears only by a detour does not count, since that cannot carry a detour to the
   * owner. It listens for those that are not its peers only while somebody keeps asking.
   */
  public boolean isCutOffFrom(int shard) {
    ShardMetadata record = replicator.map().record(shard);
    List<NodeId> voters = record == null ? List.of() : votersOf(record);
    askedAboutSinceCheck.addAll(voters);
    return !voters.isEmpty() && 2 * onOwnLink.countHeard(voters) <= voters.size();
  }

  /**
   * Returns whether this node hears a majority of a shard's voters, but no owner, not even through
   * them. No other node is then better off. As for {@link #isCutOffFrom}, keep asking.
   */
  public boolean lacksOnlyAnOwner(int shard) {
    ShardMetadata record = replicator.map().record(shard);
    Peer owner = record == null ? null : record.owner();
    return !isCutOffFrom(shard)
        && (owner == null || byAnyWay.countHeard(List.of(owner.node())) == 0);
  }

  /** Judges anew, if that is due. */
  public void tick() {
    long now = clock.nanos();
    if (now - checkAtNanos >= 0) {
      checkAtNanos = now + CHECK_NANOS;
      // Finding them walks the map. While all are heard, a list that is a little old does no harm.
      arePeersOld |= !replicator.roster().equals(roster) || replicator.replicaCount() != replicas;
      if (arePeersOld && (now - peersAtNanos >= 0 || byAnyWay.countHeard(peers) < peers.size())) {
        peersAtNanos = now + PEERS_NANOS;
        arePeersOld = false;
        roster = replicator.roster();
        replicas = replicator.replicaCount();
        peers = findPeers();
      }
      askedAboutSinceCheck.addAll(peers);
      countSilence(askedAboutSinceCheck);
      askedAboutSinceCheck.clear();
      cutOff =
          hearsMinorityOf(peers) && allShards().map(this::votersOf).anyMatch(this::hearsMinorityOf);
    }
  }

  private Set<NodeId> findPeers() {
    var peers = new LinkedHashSet<NodeId>();
    long all = roster.members().keySet().stream().filter(it -> !roster.isBarred(it)).count();
    replicator
        .records()
        .takeWhile(_ -> peers.size() != all)
        .forEach(shard -> peers.addAll(votersOf(shard)));
    int wanted = peers.size() + OTHER_PEERS;
    allShards()
        .takeWhile(_ -> peers.size() < wanted && peers.size() != all)
        .forEach(shard -> peers.addAll(votersOf(shard)));
    return peers;
  }

  /** Each node starts elsewhere in the map, so that no few nodes are pinged by all. */
  private Stream<ShardMetadata> allShards() {
    ShardMap map = replicator.map();
    int count = map.shardCount();
    int first = map.shardOf(replicator.self().node().toString().hashCode() * GOLDEN_RATIO);
    return IntStream.range(0, count)
        .mapToObj(step -> map.record((first + step) % count))
        .filter(Objects::nonNull);
  }

  /** A node that was declared lost is known to be off, so its silence says nothing of this one. */
  private List<NodeId> votersOf(ShardMetadata shard) {
    return shard.electors().stream().filter(node -> !replicator.isBarred(node)).toList();
  }

  private void countSilence(Set<NodeId> nodes) {
    byAnyWay.check(nodes);
    onOwnLink.check(nodes);
    for (NodeId node : nodes) {
      if (byAnyWay.checksOf(node) >= SILENT_CHECKS_UNTIL_PING) {
        forwarder.ping(node);
      }
    }
  }

  private boolean hearsMinorityOf(Collection<NodeId> nodes) {
    return 2 * byAnyWay.countHeard(nodes) < nodes.size();
  }
}
