package dev.holdfast.simulator;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.world.FakeNetwork;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** One slow wire into a node. The links to that node share it evenly, as TCP connections do. */
final class Bottleneck {
  private static final int SLICE_BYTES = 16 << 10;

  /** What a link and its kernel hold before the link says that it is full. */
  private static final int ROOM_BYTES = 4 << 20;

  long carriedBytes;

  private final Scheduler scheduler;
  private final FakeNetwork network;
  private final long bytesPerSecond;
  private final Map<NodeId, Link> links = new HashMap<>();
  private final ArrayDeque<Link> busy = new ArrayDeque<>();

  private static final class Link {
    final ArrayDeque<FakeNetwork.Frame> frames = new ArrayDeque<>();
    long bytes;
    int passedOfFirst;
    boolean isLost;
  }

  Bottleneck(Scheduler scheduler, FakeNetwork network, NodeId to, long bytesPerSecond) {
    this.scheduler = scheduler;
    this.network = network;
    this.bytesPerSecond = bytesPerSecond;
    network.intercept(frame -> {
      if (frame.to().equals(to)) {
        take(frame);
      }
      return frame.to().equals(to);
    });
  }

  /** Drops all that a node sends from now on. */
  void lose(NodeId from) {
    linkFrom(from).isLost = true;
  }

  private Link linkFrom(NodeId node) {
    return links.computeIfAbsent(node, _ -> new Link());
  }

  private void take(FakeNetwork.Frame frame) {
    Link link = linkFrom(frame.from().node());
    if (link.isLost) {
      return;
    }
    link.frames.add(frame);
    charge(link, frame, frame.bytes().length);
    if (link.frames.size() == 1) {
      busy.add(link);
      if (busy.size() == 1) {
        beginSlice();
      }
    }
  }

  private void beginSlice() {
    Link link = busy.element();
    int bytes = Math.min(SLICE_BYTES, link.frames.element().bytes().length - link.passedOfFirst);
    scheduler.after(TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond, () -> endSlice(bytes));
  }

  private void endSlice(int bytes) {
    Link link = busy.remove();
    FakeNetwork.Frame frame = link.frames.element();
    carriedBytes += bytes;
    charge(link, frame, -bytes);
    link.passedOfFirst += bytes;
    if (link.passedOfFirst == frame.bytes().length) {
      link.passedOfFirst = 0;
      link.frames.remove();
      scheduler.after(0, () -> network.deliver(frame));
    }
    if (!link.frames.isEmpty()) {
      busy.add(link);
    }
    if (!busy.isEmpty()) {
      beginSlice();
    }
  }

  private void charge(Link link, FakeNetwork.Frame frame, long bytes) {
    link.bytes += bytes;
    network.setFull(frame.from().node(), frame.to(), link.bytes >= ROOM_BYTES);
  }
}
