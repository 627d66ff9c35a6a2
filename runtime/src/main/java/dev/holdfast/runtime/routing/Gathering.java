package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.port.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The forwarder's way to other nodes. Hundreds of nodes that each have a few requests for one owner
 * cannot batch, and each request would cost that owner a read and a write. So a {@linkplain
 * Gatherers crowded} node has their frames pass through a few gatherers, in {@link Bundles}.
 *
 * <p>A gatherer passes on whole frames and remembers nothing. Frames are numbered from end to end,
 * so one that dies or pauses causes only loss or delay, which a {@link Channel} survives.
 *
 * <p>The crowded node <em>invites</em> each sender by way of a gatherer. The sender then uses that
 * gatherer for as long as something keeps coming through it, and the crowded node answers by
 * whichever way the last frame came. For the loop only.
 */
final class Gathering implements Network {
  private static final int LINK_VERSION = 9;
  private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A way is given up once nothing has come by it for this long. */
  private static final long SILENCE_NANOS = 3 * REVIEW_NANOS;

  private static final byte[] INVITATION = {};

  private final NodeId self;
  private final Detours network;
  private final Clock clock;
  private final Gatherers gatherers;
  private final Bundles bundles;

  /** A crowded node's ways to its senders, or else this node's ways to crowded ones. */
  private final Map<NodeId, Way> ways = new LinkedHashMap<>();

  private boolean crowded;
  private long reviewedAtNanos;

  /** So that a gatherer which passes frames only one way cannot take every attempt. */
  private long declinesUntilNanos;

  private static final class Way {
    final NodeId gatherer;
    long heardAtNanos;
    boolean usedSinceReview;

    Way(NodeId gatherer) {
      this.gatherer = gatherer;
    }
  }

  Gathering(NodeId self, Detours network, Clock clock, int fanOut) {
    this.self = self;
    this.network = network;
    this.clock = clock;
    gatherers = new Gatherers(self, fanOut, node -> network.speaks(node, LINK_VERSION));
    bundles = new Bundles(network);
    reviewedAtNanos = clock.nanos();
    declinesUntilNanos = reviewedAtNanos;
  }

  @Override
  public void send(NodeId to, Lane lane, byte[] frame) {
    gatherers.onReplies(frame.length);
    Way way = ways.isEmpty() ? null : ways.get(to);
    if (way == null || frame.length > DetourFrame.CONTENT_BYTES_MAX) {
      bundles.send(to, frame);
    } else {
      way.usedSinceReview = true;
      sendThrough(way.gatherer, to, frame);
    }
  }

  /** Frames that are bundled share their packets already, and none may pass them. */
  @Override
  public void sendLingering(NodeId to, byte[] frame) {
    if (ways.containsKey(to) || bundles.isBundlingFor(to)) {
      send(to, Lane.LIVE, frame);
    } else {
      network.sendLingering(to, frame);
    }
  }

  @Override
  public boolean hasRoom(NodeId to) {
    Way way = ways.isEmpty() ? null : ways.get(to);
    return network.hasRoom(way == null ? to : way.gatherer);
  }

  /** A forwarder's frame has come straight from a node. */
  void onDirectFrame(NodeId from) {
    if (crowded) {
      ways.remove(from);
    }
  }

  /** A frame of requests has come from a node, by whatever way. */
  void onRequests(NodeId from, int frameBytes) {
    gatherers.onRequests(from, frameBytes, reviewedAtNanos);
  }

  /**
   * Takes a frame whose first byte is {@link Forwarder#GATHERED_PROTOCOL}, and returns it if it
   * brings something for this node's forwarder.
   */
  Gathered.@Nullable Passed onFrame(Peer from, byte[] frame) {
    return switch (Gathered.read(frame)) {
      case Gathered.Onward onward -> {
        passOn(from, onward);
        yield null;
      }
      case Gathered.Passed passed -> {
        noteWay(from.node(), passed);
        yield passed.content().length > 0 ? passed : null;
      }
    };
  }

  /** The link to a node has closed. Returns the nodes whose frames were passing through it. */
  List<NodeId> onLinkClosed(NodeId node) {
    gatherers.onLoss(node);
    List<NodeId> behind =
        ways.entrySet().stream()
            .filter(it -> it.getValue().gatherer.equals(node))
            .map(Map.Entry::getKey)
            .toList();
    behind.forEach(ways::remove);
    return behind;
  }

  /** Returns whether frames may be waiting for the next tick. */
  boolean isBundling() {
    return !bundles.isEmpty();
  }

  void flush() {
    if (!bundles.isEmpty()) {
      bundles.flush(clock.nanos());
    }
  }

  void setAlarm(LongConsumer wakeAfterNanos) {
    if (!bundles.isEmpty()) {
      bundles.setAlarm(clock.nanos(), wakeAfterNanos);
    }
  }

  void tick(long nowNanos) {
    long elapsedNanos = nowNanos - reviewedAtNanos;
    if (elapsedNanos < REVIEW_NANOS) {
      return;
    }
    gatherers.review(nowNanos, elapsedNanos, SILENCE_NANOS + elapsedNanos);
    reviewedAtNanos = nowNanos;
    bundles.forgetUnusedSince(nowNanos - SILENCE_NANOS);
    if (crowded != gatherers.isCrowded()) {
      crowded = !crowded;
      ways.clear();
    }
    if (ways.values().removeIf(way -> nowNanos - way.heardAtNanos >= SILENCE_NANOS)) {
      declinesUntilNanos = nowNanos + SILENCE_NANOS;
    }
    if (crowded) {
      // An invitation to one who is not heard would keep it on a way that may not work.
      gatherers.othersSince(nowNanos - elapsedNanos).forEach(this::invite);
    }
  }

  private void invite(NodeId sender) {
    Way way = ways.get(sender);
    if (way == null) {
      sendThrough(gatherers.next(), sender, INVITATION);
    } else if (way.usedSinceReview) {
      way.usedSinceReview = false;
    } else {
      sendThrough(way.gatherer, sender, INVITATION);
    }
  }

  private void sendThrough(NodeId gatherer, NodeId to, byte[] content) {
    byte[] frame = new Gathered.Onward(to, crowded, content).toFrame();
    if (crowded) {
      bundles.add(gatherer, frame, clock.nanos());
    } else {
      bundles.send(gatherer, frame);
    }
  }

  /** Never at the cost of a full link, which this node needs for its own work. */
  private void passOn(Peer from, Gathered.Onward onward) {
    requireOther(onward.to());
    if (network.hasRoom(onward.to())) {
      byte[] frame = new Gathered.Passed(from, onward.fromCrowded(), onward.content()).toFrame();
      if (onward.fromCrowded()) {
        bundles.send(onward.to(), frame);
      } else {
        bundles.add(onward.to(), frame, clock.nanos());
      }
    }
  }

  private void noteWay(NodeId gatherer, Gathered.Passed passed) {
    NodeId origin = passed.origin().node();
    requireOther(origin);
    if (crowded == passed.fromCrowded()) {
      return; // Two crowded nodes talk directly, and so do two that have ceased to be.
    }
    long now = clock.nanos();
    Way way = ways.get(origin);
    // A sender keeps to its gatherer, since frames that change their way may pass each other.
    if (way == null
        ? crowded || now - declinesUntilNanos >= 0
        : crowded && !way.gatherer.equals(gatherer)) {
      way = new Way(gatherer);
      ways.put(origin, way);
    }
    if (way != null && way.gatherer.equals(gatherer)) {
      way.heardAtNanos = now;
    }
    if (crowded) {
      gatherers.onPassedBy(gatherer, reviewedAtNanos);
    }
  }

  private void requireOther(NodeId node) {
    if (node.equals(self)) {
      throw new MalformedException("a gatherer that is one of its frame's ends");
    }
  }
}
