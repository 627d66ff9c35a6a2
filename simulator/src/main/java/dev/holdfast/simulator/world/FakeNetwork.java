package dev.holdfast.simulator.world;

import static dev.holdfast.simulator.core.Promise.NODES_STAY_SOUND;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.port.Network.Lane;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The links between nodes. A frame is addressed to a name, so one that is late enough reaches a
 * later run, and may come from a run that is long dead.
 */
public final class FakeNetwork {
  private static final int HELD_FRAMES_MAX = 512;

  /** A frame on its way. */
  public record Frame(Peer from, NodeId to, Lane lane, byte[] bytes, long sentAt) {}

  /** What becomes of the frames on a cut link. */
  public enum Cut {
    DROPS,
    /** They arrive when it heals, as retransmissions would. */
    HOLDS
  }

  /** A process that listens on its machine's port. */
  interface Listener {
    void onFrame(Frame frame);

    void onLinkClosed(NodeId peer);
  }

  private static final class Host {
    final Map<NodeId, Link> linksOut = new LinkedHashMap<>();
    @Nullable Listener listener;
    boolean powered = true;
  }

  private static final class Link {
    final Host to;
    final long[] lastArrival = new long[Lane.values().length];
    final long[] busyUntil = new long[Lane.values().length];
    final List<Frame> held = new ArrayList<>();
    @Nullable Cut cut;
    long lastRefusal;
    long bytesPerSecond;
    long extraNanos;
    boolean isFull;

    Link(Host to) {
      this.to = to;
    }
  }

  private final Scheduler scheduler;
  private final Dice dice;
  private final Story story;
  private final Consumer<Frame> tap;
  private final long latencyNanos;
  private final Map<NodeId, Host> hosts = new LinkedHashMap<>();
  private Weather weather = Weather.FAIR;
  private Predicate<Frame> interceptor = _ -> false;

  FakeNetwork(Scheduler scheduler, Dice dice, Story story, Consumer<Frame> tap, long latencyNanos) {
    this.tap = tap;
    this.scheduler = scheduler;
    this.dice = dice;
    this.story = story;
    this.latencyNanos = latencyNanos;
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  /** Takes the frames that {@code interceptor} accepts off the wire as they are sent. */
  public void intercept(Predicate<Frame> interceptor) {
    this.interceptor = interceptor;
  }

  /** Cuts one direction. */
  public void cut(NodeId from, NodeId to, Cut how) {
    link(from, to).cut = how;
  }

  /** Makes one direction so slow that each frame waits for those before it in its lane. */
  public void throttle(NodeId from, NodeId to, long bytesPerSecond) {
    link(from, to).bytesPerSecond = bytesPerSecond;
  }

  /** Makes each frame in one direction so much later, though the link carries as much as before. */
  public void lengthen(NodeId from, NodeId to, long extraNanos) {
    link(from, to).extraNanos = extraNanos;
  }

  /** Has one direction say that it has no room, though it carries whatever is still sent. */
  public void setFull(NodeId from, NodeId to, boolean isFull) {
    link(from, to).isFull = isFull;
  }

  public void heal(NodeId from, NodeId to) {
    Link link = link(from, to);
    link.cut = null;
    link.bytesPerSecond = 0;
    link.extraNanos = 0;
    link.held.forEach(frame -> travel(link, frame));
    link.held.clear();
  }

  public void healAll() {
    hosts.forEach((from, host) -> host.linksOut.keySet().forEach(to -> heal(from, to)));
  }

  /** Hands a frame to its addressee now, whatever the state of its link. */
  public void deliver(Frame frame) {
    Listener listener = host(frame.to()).listener;
    if (listener != null) {
      listener.onFrame(frame);
    }
  }

  Network listen(Peer self, Listener listener) {
    host(self.node()).listener = listener;
    return new Network() {
      @Override
      public void send(NodeId to, Lane lane, byte[] frame) {
        NODES_STAY_SOUND.check(
            frame.length > 0 && frame.length <= FRAME_BYTES_MAX && !to.equals(self.node()),
            () -> self.node() + " sent " + frame.length + " bytes to " + to);
        transmit(new Frame(self, to, lane, frame, scheduler.now()));
      }

      @Override
      public boolean hasRoom(NodeId to) {
        Link link = link(self.node(), to);
        return !link.isFull
            && link.held.size() < HELD_FRAMES_MAX / 8
            && !dice.chance(weather.congestion());
      }

      @Override
      public boolean isReceiving(NodeId from) {
        Link link = host(from).linksOut.get(self.node());
        return link != null
            && link.cut == null
            && link.busyUntil[Lane.LIVE.ordinal()] > scheduler.now();
      }
    };
  }

  /** The process is gone. If its machine is still on, that closes its connections. */
  void stopListening(NodeId node) {
    Host host = host(node);
    host.listener = null;
    if (host.powered) {
      host.linksOut.values().forEach(link -> announceClose(link, node));
    }
  }

  void setPowered(NodeId node, boolean powered) {
    host(node).powered = powered;
  }

  /** Puts a frame on its link, as its sender would. */
  public void transmit(Frame frame) {
    story.absorb(frame.bytes());
    tap.accept(frame);
    NodeId from = frame.from().node();
    Link link = link(from, frame.to());
    if (interceptor.test(frame) || dice.chance(weather.loss())) {
      return;
    }
    if (dice.chance(weather.reset())) {
      announceClose(link, from);
      announceClose(link(frame.to(), from), frame.to());
      return;
    }
    if (dice.chance(weather.duplication())) {
      straggle(link, frame);
    }
    if (dice.chance(weather.straggling())) {
      straggle(link, frame);
    } else {
      travel(link, frame);
    }
  }

  private void travel(Link link, Frame frame) {
    long delay =
        dice.chance(weather.congestion())
            ? dice.scaled(millis(2), millis(400))
            : dice.around(latencyNanos);
    delay += link.extraNanos;
    int lane = frame.lane().ordinal();
    if (link.bytesPerSecond > 0) {
      long passingNanos = seconds(1) * frame.bytes().length / link.bytesPerSecond;
      link.busyUntil[lane] = Math.max(link.busyUntil[lane], scheduler.now()) + passingNanos;
      delay += link.busyUntil[lane] - scheduler.now();
    }
    link.lastArrival[lane] = Math.max(link.lastArrival[lane], scheduler.now() + delay);
    scheduler.at(link.lastArrival[lane], () -> arrive(link, frame));
  }

  private void straggle(Link link, Frame frame) {
    scheduler.after(dice.scaled(latencyNanos, seconds(3)), () -> arrive(link, frame));
  }

  private void arrive(Link link, Frame frame) {
    if (link.cut != null) {
      if (link.cut == Cut.HOLDS && link.held.size() < HELD_FRAMES_MAX) {
        link.held.add(frame);
      }
    } else if (link.to.listener != null) {
      link.to.listener.onFrame(frame);
    } else if (link.to.powered && scheduler.now() > link.lastRefusal + millis(50)) {
      link.lastRefusal = scheduler.now();
      announceClose(link(frame.to(), frame.from().node()), frame.to());
    }
  }

  private void announceClose(Link link, NodeId closer) {
    scheduler.after(
        dice.around(latencyNanos),
        () -> {
          if (link.cut == null && link.to.listener != null) {
            link.to.listener.onLinkClosed(closer);
          }
        });
  }

  private Link link(NodeId from, NodeId to) {
    Host host = host(from);
    Link link = host.linksOut.get(to);
    if (link == null) {
      link = new Link(host(to));
      host.linksOut.put(to, link);
    }
    return link;
  }

  private Host host(NodeId node) {
    return hosts.computeIfAbsent(node, _ -> new Host());
  }
}
