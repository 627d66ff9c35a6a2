package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A {@link Channel} to each other node, opened on demand. */
final class Channels {
  private final long ownRun;
  private final Network network;
  private final Map<NodeId, Channel> byNode = new HashMap<>();
  private final List<Channel> unflushed = new ArrayList<>();

  Channels(long ownRun, Network network) {
    this.ownRun = ownRun;
    this.network = network;
  }

  Channel to(NodeId node) {
    return byNode.computeIfAbsent(node, peer -> new Channel(peer, ownRun, network));
  }

  /** Adds a message to the next frame for a node. */
  void add(NodeId node, ForwardMessage message, boolean canWait) {
    Channel channel = to(node);
    if (!channel.hasUnsent()) {
      unflushed.add(channel);
    }
    channel.add(message, canWait);
  }

  void flush() {
    while (!unflushed.isEmpty()) {
      unflushed.removeLast().flush();
    }
  }
}
