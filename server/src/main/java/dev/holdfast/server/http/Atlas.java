package dev.holdfast.server.http;

import dev.holdfast.json.Json;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.runtime.app.Router;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What {@code GET /.holdfast/map} tells a client that wants to go straight to an object's owner. It
 * is a hint: any node still takes any request. Any thread may use it.
 */
public final class Atlas {
  /** A takeover sends every client for the map at once, and they can share one encoding. */
  private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int UNKNOWN = -1;

  private final String cluster;
  private final ShardMap map;
  private final Supplier<Router> router;
  private final Function<NodeId, @Nullable InetSocketAddress> addresses;
  private @Nullable HttpAnswer latest;
  private long madeAtNanos;

  /**
   * @param cluster its id, which a client sends back, since an address may pass to another cluster
   * @param nodes the host and port of each node that owns anything
   * @param owners for each shard, an index into {@code nodes}, or -1
   */
  private record Page(
      String cluster, List<String> nodes, int[] owners, Map<String, String> types) {}

  /** {@code addresses} says where a node serves clients, and must not block. */
  public Atlas(
      String cluster,
      ShardMap map,
      Supplier<Router> router,
      Function<NodeId, @Nullable InetSocketAddress> addresses) {
    this.cluster = cluster;
    this.map = map;
    this.router = router;
    this.addresses = addresses;
  }

  synchronized HttpAnswer page() {
    if (latest == null || System.nanoTime() - madeAtNanos > FRESH_NANOS) {
      latest = HttpAnswer.success(200, "application/json", Json.write(draw()));
      madeAtNanos = System.nanoTime();
    }
    return latest;
  }

  private Page draw() {
    var nodes = new ArrayList<String>();
    var indexes = new HashMap<NodeId, Integer>();
    var owners = new int[map.shardCount()];
    for (int shard = 0; shard < owners.length; shard++) {
      ShardMetadata record = map.record(shard);
      Peer owner = record == null ? null : record.owner();
      owners[shard] =
          owner == null ? UNKNOWN : indexes.computeIfAbsent(owner.node(), node -> add(node, nodes));
    }
    return new Page(cluster, nodes, owners, router.get().typesByRoute());
  }

  private int add(NodeId node, List<String> nodes) {
    InetSocketAddress address = addresses.apply(node);
    if (address == null) {
      return UNKNOWN;
    }
    String host = address.getHostString();
    nodes.add((host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort());
    return nodes.size() - 1;
  }
}
