package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.admission.Budget;
import dev.holdfast.runtime.port.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The runtime's way to other nodes: direct while that works, and otherwise through one node that
 * reaches both ends. An owner that its voters hear is not replaced, so without this, a node with
 * one bad link would be shut out of that owner's shards.
 *
 * <p>Ways are found by pings, which only the far end answers. A change of way may lose or reorder
 * frames, as any link may. The protocol's own frames never come here, so a detour has no say in who
 * owns a shard. For the loop only.
 */
public final class Detours implements Network {
  /** The first byte of its frames. */
  public static final int PROTOCOL = 3;

  private static final long PING_NANOS = 200_000_000;

  /** A way that has brought no answer for this long is given up for one that does. */
  private static final long TIMEOUT_NANOS = 2 * PING_NANOS;

  /** How long the direct way is watched after the last suspicion. */
  private static final long WATCH_NANOS = 5 * PING_NANOS;

  /** How long a detour is kept after the last frame that took it. */
  private static final long KEEP_NANOS = 60_000_000_000L;

  private static final long KEPT_BYTES_MAX = 16 << 20;

  private final Budget keptFrames = new Budget(KEPT_BYTES_MAX);
  private final NodeId self;
  private final Network network;
  private final Clock clock;
  private final long startNanos;
  private final BiConsumer<Peer, byte[]> receiver;
  private final Map<NodeId, Way> ways = new LinkedHashMap<>();
  private final Map<NodeId, NodeFlight> flights = new LinkedHashMap<>();

  /** What is known of a node that has been slow to answer, or has used a detour itself. */
  private static final class Way {
    List<NodeId> helpers = List.of();

    /** Null if frames go directly. */
    @Nullable NodeId via;

    long provenAtNanos;
    long pingedAtNanos;
    long wantedAtNanos;

    Way(long nowNanos) {
      provenAtNanos = nowNanos;
      pingedAtNanos = nowNanos - PING_NANOS;
      wantedAtNanos = nowNanos;
    }
  }

  /**
   * {@code receiver} is given the frames that arrive by a detour, as if from their first sender.
   */
  public Detours(NodeId self, Network network, Clock clock, BiConsumer<Peer, byte[]> receiver) {
    this.self = self;
    this.network = network;
    this.clock = clock;
    this.receiver = receiver;
    startNanos = clock.nanos();
  }

  @Override
  public void send(NodeId to, Lane lane, byte[] frame) {
    carry(to, lane, frame, false);
  }

  /** Returns the links themselves, for frames that may take no detour. */
  public Network direct() {
    return network;
  }

  /** Sends a frame that has waited for {@link #hasRoomForStreams}. */
  public void stream(NodeId to, byte[] frame) {
    carry(to, Lane.LIVE, frame, true);
  }

  /** Unlike {@link #hasRoom}, this counts frames until they have reached the far end. */
  public boolean hasRoomForStreams(NodeId to) {
    return flightTo(to).hasRoomForStreams() && hasRoom(to);
  }

  /**
   * Returns whether frames are on their way, and have not yet had the time that their size needs.
   */
  public boolean isCarrying(NodeId to) {
    return flightTo(to).isMoving(now(), TIMEOUT_NANOS);
  }

  @Override
  public void sendLingering(NodeId to, byte[] frame) {
    if (isDirect(to)) {
      network.sendLingering(to, frame);
    } else {
      send(to, Lane.LIVE, frame);
    }
  }

  @Override
  public boolean hasRoom(NodeId to) {
    return network.hasRoom(Objects.requireNonNullElse(helperFor(to), to));
  }

  @Override
  public boolean speaks(NodeId node, int linkVersion) {
    return network.speaks(node, linkVersion);
  }

  /** Returns whether frames to a node depend on the link to it. */
  public boolean isDirect(NodeId node) {
    return helperFor(node) == null;
  }

  /** Takes a frame whose first byte is {@link #PROTOCOL}. */
  public void onFrame(Peer from, byte[] frame) {
    switch (DetourFrame.read(frame)) {
      case DetourFrame.Ping ping -> onPing(from.node(), null, ping);
      case DetourFrame.Onward onward -> passOn(from, onward);
      case DetourFrame.Passed passed -> unwrap(from.node(), passed);
    }
  }

  /** Tries the ways that are in question, and forgets those that nobody needs. */
  public void tick() {
    long now = now();
    ways.values()
        .removeIf(way -> now - way.wantedAtNanos > (way.via == null ? WATCH_NANOS : KEEP_NANOS));
    ways.forEach((node, way) -> {
      if (now - way.pingedAtNanos >= PING_NANOS) {
        ping(node, way, now);
      }
    });
    flights.forEach((node, flight) -> {
      flight.forgetLost(now);
      if (flight.awaitedNanos(now) >= PING_NANOS) {
        sendBy(helperFor(node), node, flight.ping(now).toFrame());
      }
    });
  }

  /** A node has been slow to answer. If that is the link's fault, one of these may reach it. */
  void suspect(NodeId node, List<NodeId> helpers) {
    if (!node.equals(self)) {
      long now = now();
      Way way = ways.computeIfAbsent(node, _ -> new Way(now));
      way.helpers = helpers;
      way.wantedAtNanos = now;
    }
  }

  private void carry(NodeId to, Lane lane, byte[] frame, boolean isOfStream) {
    transmit(to, lane, frame);
    NodeFlight flight = flightTo(to);
    if (isOfStream) {
      flight.keep(frame, now());
    }
    if (flight.onSent(frame.length, isOfStream)) {
      sendBy(helperFor(to), to, flight.ping(now()).toFrame());
    }
  }

  /**
   * What comes next would overtake the frames that are still on the former way. A stream would take
   * those for lost, and nobody else has its unsaved messages. So they go first, and come twice.
   */
  private void take(NodeId node, Way way, @Nullable NodeId helper, long now) {
    boolean changes = !Objects.equals(way.via, helper);
    way.via = helper;
    way.provenAtNanos = now;
    if (changes) {
      flightTo(node).recallStreams().forEach(frame -> stream(node, frame));
    }
  }

  private void transmit(NodeId to, Lane lane, byte[] frame) {
    Way way = ways.get(to);
    if (way == null || way.via == null || frame.length > DetourFrame.CONTENT_BYTES_MAX) {
      network.send(to, lane, frame);
    } else {
      way.wantedAtNanos = now();
      sendBy(way.via, to, frame);
    }
  }

  /**
   * A way whose pings only wait behind this node's own frames has not failed. Another may well
   * share its narrowest part, and what took that would overtake them, and have them sent again.
   */
  private boolean hasFailed(NodeId node, long now) {
    Way way = ways.get(node);
    return (way == null || now - way.provenAtNanos >= TIMEOUT_NANOS)
        && !flightTo(node).hasJustDelivered(now, TIMEOUT_NANOS)
        && !flightTo(node).isMoving(now, TIMEOUT_NANOS);
  }

  private @Nullable NodeId helperFor(NodeId node) {
    Way way = ways.get(node);
    return way == null ? null : way.via;
  }

  private NodeFlight flightTo(NodeId node) {
    return flights.computeIfAbsent(node, _ -> new NodeFlight(keptFrames.share()));
  }

  private void ping(NodeId node, Way way, long now) {
    way.pingedAtNanos = now;
    byte[] ping = flightTo(node).ping(now).toFrame();
    sendBy(null, node, ping);
    if (way.via != null) {
      sendBy(way.via, node, ping);
    }
    if (hasFailed(node, now)) {
      way.helpers.stream()
          .filter(helper -> !helper.equals(self) && !helper.equals(node) && !helper.equals(way.via))
          .forEach(helper -> sendBy(helper, node, ping));
    }
  }

  /** The answer goes back the way that the ping came, so it proves both directions. */
  private void onPing(NodeId from, @Nullable NodeId via, DetourFrame.Ping ping) {
    if (!ping.answer()) {
      sendBy(via, from, new DetourFrame.Ping(ping.sentAtNanos(), true).toFrame());
      return;
    }
    Way way = ways.get(from);
    long now = now();
    if (Objects.equals(via, helperFor(from))) {
      flightTo(from).onAnswer(ping, now);
    }
    if (way != null
        && now - ping.sentAtNanos() < TIMEOUT_NANOS
        && (via == null || via.equals(way.via) || hasFailed(from, now))) {
      take(from, way, via, now);
    }
  }

  /**
   * Always directly, so no frame makes more than two hops; and never at the cost of a full link.
   */
  private void passOn(Peer from, DetourFrame.Onward onward) {
    requireOther(onward.to());
    if (network.hasRoom(onward.to())) {
      network.send(
          onward.to(), Lane.LIVE, new DetourFrame.Passed(from, onward.content()).toFrame());
    }
  }

  private void unwrap(NodeId via, DetourFrame.Passed passed) {
    NodeId origin = passed.origin().node();
    requireOther(origin);
    if (passed.content()[0] == PROTOCOL) {
      if (!(DetourFrame.read(passed.content()) instanceof DetourFrame.Ping ping)) {
        throw new MalformedException("a detour within a detour");
      }
      onPing(origin, via, ping);
      return;
    }
    // Answers and pushes go back the same way, until this node's own pings find a better one.
    long now = now();
    if (hasFailed(origin, now)) {
      take(origin, ways.computeIfAbsent(origin, _ -> new Way(now)), via, now);
    }
    receiver.accept(passed.origin(), passed.content());
  }

  private void sendBy(@Nullable NodeId via, NodeId to, byte[] frame) {
    if (via == null) {
      network.send(to, Lane.LIVE, frame);
    } else {
      network.send(via, Lane.LIVE, new DetourFrame.Onward(to, frame).toFrame());
    }
  }

  /** Never negative, so that a ping can carry it. */
  private long now() {
    return clock.nanos() - startNanos;
  }

  private void requireOther(NodeId node) {
    if (node.equals(self)) {
      throw new MalformedException("a detour that passes through one of its ends");
    }
  }
}
