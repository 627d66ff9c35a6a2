package dev.holdfast.runtime.serving.socket;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.routing.Detours;
import dev.holdfast.runtime.routing.Forwarder;
import dev.holdfast.runtime.routing.Invocation;
import dev.holdfast.runtime.routing.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The entry node's end of all its clients' sockets, and the ways by which this node's own streams
 * leave. For the loop only.
 */
public final class SocketSessions {
  /** The first byte of a stream's frames, which go only to nodes that have opened a session. */
  public static final int PROTOCOL = 9;

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final NodeId self;
  private final ShardMap map;
  private final Forwarder forwarder;
  private final Detours network;
  private final RuntimePorts ports;
  private final long handshakeNanosMax;
  private final Map<ObjectAddress, EntrySession> byObject = new LinkedHashMap<>();
  private final Map<Long, EntrySession> byId = new HashMap<>();
  private final Map<NodeId, Outflow> outflows = new LinkedHashMap<>();
  private final Set<NodeId> missedNodes = new LinkedHashSet<>();
  private final ArrayDeque<EntrySession> toFlush = new ArrayDeque<>();
  private final ArrayDeque<EntrySession> paused = new ArrayDeque<>();
  private final List<EntrySession> silent = new ArrayList<>();
  private long freeBytes;
  private long freeReserveBytes;
  private long tickedAtNanos;

  /** Makes those of the node {@code self}. */
  public SocketSessions(
      NodeId self,
      ShardMap map,
      Forwarder forwarder,
      Detours network,
      RuntimePorts ports,
      Limits limits) {
    this.self = self;
    this.map = map;
    this.forwarder = forwarder;
    this.network = network;
    this.ports = ports;
    handshakeNanosMax = limits.deadlineNanos();
    freeBytes = limits.nodeWaitingBytes() / 2;
    freeReserveBytes = freeBytes * 3 / 2 + EntrySocket.MESSAGE_BYTES_MAX;
    tickedAtNanos = nanos();
    map.onChange(record -> {
      for (EntrySession session : byObject.values()) {
        if (session.object.shard(map) == record.shard()) {
          session.sendSoon();
        }
      }
    });
  }

  /** Asks an object to accept a client's socket. A refusal may come inline. */
  public EntrySocket open(ObjectRequest handshake, SocketClient client) {
    EntrySession session = byObject.get(handshake.object());
    if (session == null) {
      session =
          new EntrySession(ports.random().nextLong(1, Long.MAX_VALUE), handshake.object(), this);
      byObject.put(session.object, session);
      byId.put(session.id, session);
    }
    return session.open(handshake, client);
  }

  /** Takes a frame whose first byte is {@link #PROTOCOL}. A malformed one has no effect. */
  public void onFrame(byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    EntrySession session = byId.get(in.number());
    StreamPosition position = StreamPosition.read(in);
    var deliveries = new ArrayList<Delivery>();
    while (in.hasMore()) {
      deliveries.add(Delivery.read(in));
    }
    if (session != null) {
      session.onFrame(position, deliveries);
    }
  }

  /**
   * Hands the inputs of the last burst to the forwarder, as one batch for each session, and lets
   * waiting streams go on.
   */
  public void flush() {
    outflows.values().forEach(Outflow::flush);
    while (!toFlush.isEmpty()) {
      EntrySession session = toFlush.remove();
      long now = nanos();
      session.flush(now);
      if (session.isPaused(now)) {
        paused.add(session);
      } else {
        session.awaitsFlush = false;
      }
    }
  }

  /** Sends heartbeats and retries, and ends the sessions that are empty or cut off. */
  public void tick(long nowNanos) {
    outflows.values().forEach(Outflow::tick);
    toFlush.addAll(paused);
    paused.clear();
    if (nowNanos - tickedAtNanos >= TICK_NANOS) {
      tickedAtNanos = nowNanos;
      missedNodes.forEach(forwarder::ping);
      missedNodes.clear();
      List.copyOf(byObject.values()).forEach(it -> it.tick(nowNanos));
      silent.clear();
      byObject.values().stream().filter(it -> it.isLongSilent(nowNanos)).forEach(silent::add);
    }
  }

  /** Keeps the silent sessions of shards that are only waiting for an owner, however long. */
  public void awaitOwners(IntPredicate lacksOnlyAnOwner) {
    for (EntrySession session : silent) {
      if (lacksOnlyAnOwner.test(session.object.shard(map))) {
        session.awaitOwner(nanos());
      }
    }
    silent.clear();
  }

  /** Returns whether there is any session. */
  public boolean isInUse() {
    return !byObject.isEmpty();
  }

  EntryRun latestRunOf(NodeId node) {
    return new EntryRun(node, forwarder.latestRunOf(node));
  }

  boolean hasEnded(EntryRun entry) {
    return forwarder.latestRunOf(entry.node()) > entry.run();
  }

  /** A node that has restarted may have nothing to say. It is asked once for all its sessions. */
  void askAfter(EntryRun entry) {
    missedNodes.add(entry.node());
  }

  Outflow outflowTo(NodeId node) {
    return outflows.computeIfAbsent(
        node,
        _ ->
            node.equals(self)
                ? new Outflow(() -> true, () -> false, this::onFrame)
                : new Outflow(
                    () -> network.hasRoomForStreams(node),
                    () -> network.isCarrying(node),
                    frame -> network.stream(node, frame)));
  }

  /** No session's inputs may hold more than they leave free for the others. */
  boolean hasRoomFor(EntrySession session) {
    return session.inputs.bytes() < freeBytes;
  }

  /**
   * The reserve is for messages that were decoded before their clients could be held back. It is
   * counted apart, so that one object's takes no room from the others.
   */
  boolean hasReserve() {
    return freeReserveBytes > 0;
  }

  void chargeReserve(long bytes) {
    freeReserveBytes -= bytes;
  }

  void charge(long bytes) {
    boolean wasFull = freeBytes <= 0;
    freeBytes -= bytes;
    if (!wasFull && freeBytes <= 0) {
      byObject.values().forEach(EntrySession::reviewRoom);
    }
  }

  void flushSoon(EntrySession session) {
    if (!session.awaitsFlush) {
      session.awaitsFlush = true;
      toFlush.add(session);
    }
  }

  void carry(ObjectRequest request, Consumer<Outcome> done) {
    var _ = forwarder.carry(new Invocation.Request(request), done);
  }

  void remove(EntrySession session) {
    byObject.remove(session.object);
    byId.remove(session.id);
  }

  long handshakeNanosMax() {
    return handshakeNanosMax;
  }

  NodeId self() {
    return self;
  }

  long nanos() {
    return ports.clock().nanos();
  }
}
