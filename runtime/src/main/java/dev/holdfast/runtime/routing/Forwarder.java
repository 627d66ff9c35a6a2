package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.port.RuntimeMetrics.Leg;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.routing.Channel.Reading;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes invocations to their objects' owners and brings back the outcomes, through lost frames and
 * changes of owner. Each shard's invocations wait in a {@link Route}, and the owner's {@link
 * Responder} answers them. This node is an owner like any other, only without the frames. For the
 * loop only.
 */
public final class Forwarder {
  /** The first byte of its frames. */
  public static final int PROTOCOL = 1;

  /** The first byte of those frames while they pass through a gatherer. */
  public static final int GATHERED_PROTOCOL = 12;

  private final Peer self;
  private final ShardMap map;
  private final Detours network;
  private final RuntimePorts ports;
  private final Limits limits;
  private final Gathering gathering;
  private final Channels channels;
  private final Resequencer resequencer;
  private final Responder responder;

  private final Map<Integer, Route> routes = new LinkedHashMap<>();
  private final ArrayDeque<Route> withLines = new ArrayDeque<>();
  private final ArrayDeque<Route> newlyInDoubt = new ArrayDeque<>();

  private final RepeatedRefusals repeatedRefusals = new RepeatedRefusals();
  private Consumer<NodeId> heardIndirectly = _ -> {};
  private long[] demand = {};
  private long attempts;
  private long tickedAtNanos;
  private long wokeAtNanos;
  private long pendingBytes;
  private int pendingCount;

  /** Makes the forwarder of the node {@code self}. */
  public Forwarder(
      Peer self,
      ShardMap map,
      Detours network,
      Reception reception,
      RuntimePorts ports,
      Limits limits) {
    this.self = self;
    this.map = map;
    this.network = network;
    this.ports = ports;
    this.limits = limits;
    gathering = new Gathering(self.node(), network, ports.clock(), limits.feedFanOut());
    channels = new Channels(self.run(), gathering);
    resequencer = new Resequencer(channels, this::receive);
    responder = new Responder(self, map, reception, this, channels);
    tickedAtNanos = nanos();
    wokeAtNanos = tickedAtNanos - Route.OUTAGE_NANOS;
    map.onChange(this::onRecord);
  }

  /**
   * Carries an invocation, and reports its outcome exactly once, perhaps inline. That is {@code
   * Refused} only if no attempt can ever run, {@code UNKNOWN} at the deadline, and never {@code
   * NOT_OWNER}.
   *
   * @return what to run if nobody waits for the outcome any more, which still comes
   */
  public Runnable carry(Invocation invocation, Consumer<Outcome> done) {
    int shard = invocation.object().shard(map);
    long now = ports.clock().nanos();
    Route route = routeTo(shard, now);
    addDemand(shard, invocation instanceof Invocation.Request(var it) && it.readOnly() ? 0 : 1);
    if (!hasRoomIn(route, invocation)) {
      done.accept(new Outcome.Refused(Refusal.NODE_FULL));
      return () -> {};
    }
    var unfinished = new PendingInvocation(invocation, done, now);
    route.add(unfinished);
    return () -> route.cancel(unfinished);
  }

  /** Takes a frame of either of its protocols. A malformed one has no effect. */
  public void onFrame(Peer from, byte[] frame) {
    if (frame[0] != GATHERED_PROTOCOL) {
      gathering.onDirectFrame(from.node());
      resequencer.add(read(from, from.node(), frame), nanos());
      return;
    }
    Gathered.Passed passed = gathering.onFrame(from, frame);
    if (passed != null) {
      heardIndirectly.accept(passed.origin().node());
      resequencer.add(read(passed.origin(), from.node(), passed.content()), nanos());
    }
  }

  /** Returns the latest run of a node that has been heard from, or 0. */
  public long latestRunOf(NodeId node) {
    return node.equals(self.node()) ? self.run() : channels.to(node).peerRun();
  }

  /** Has a node make itself heard. Any node answers an inquiry about any shard. */
  public void ping(NodeId node) {
    send(node, new ForwardMessage.Inquiry(0));
  }

  /** Frames to or from a node may have been lost. */
  public void onLoss(NodeId node) {
    onGap(node);
    gathering.onLinkClosed(node).forEach(this::onGap);
  }

  /** This node has begun to serve a shard. Those who asked need not wait for their next inquiry. */
  public void onServing(int shard) {
    responder.onServing(shard);
  }

  /**
   * Looks for the owners that are missing or silent, and gives up on invocations that are overdue.
   */
  public void tick(long nowNanos) {
    wokeAtNanos = nowNanos - tickedAtNanos >= Route.OUTAGE_NANOS ? nowNanos : wokeAtNanos;
    tickedAtNanos = nowNanos;
    for (Route route : List.copyOf(routes.values())) {
      route.tick(nowNanos);
    }
    repeatedRefusals.tick(nowNanos);
    routes.values().removeIf(Route::isEmpty);
    responder.tick(nowNanos, limits.deadlineNanos());
    gathering.tick(nowNanos);
    resequencer.tick(nowNanos);
  }

  /** Sends one frame to each node for which there is news. */
  public void flush() {
    for (int left = withLines.size(); left > 0; left--) {
      withLines.remove().drain(nanos());
    }
    for (int left = newlyInDoubt.size(); left > 0; left--) {
      newlyInDoubt.remove().inquireIfInDoubt();
    }
    channels.flush();
    gathering.flush();
  }

  /** Has the loop woken when frames that the last flush held back are overdue. */
  public void setAlarm(LongConsumer wakeAfterNanos) {
    gathering.setAlarm(wakeAfterNanos);
  }

  /** Returns whether an invocation or a frame is waiting for time to pass. */
  public boolean isWaiting() {
    return pendingCount > 0 || gathering.isBundling() || !resequencer.isEmpty();
  }

  /**
   * Returns, by shard, how many writes have entered at this node since the last call, whatever
   * became of them. An owner that is swamped gets little done, so its own count would mislead.
   */
  public SortedMap<Integer, Long> takeDemand() {
    var taken = new TreeMap<Integer, Long>();
    for (int shard = 0; shard < demand.length; shard++) {
      if (demand[shard] > 0) {
        taken.put(shard, demand[shard]);
        demand[shard] = 0;
      }
    }
    return taken;
  }

  /** Returns the number of invocations that have no outcome yet. */
  public int pendingCount() {
    return pendingCount;
  }

  /** Returns the same, and those of other nodes that this one has yet to answer. */
  public int inHandCount() {
    return pendingCount + responder.unansweredCount();
  }

  /** Has {@code listener} told whenever an invocation waits for a shard that is not served here. */
  public void onWanted(IntConsumer listener) {
    responder.onWanted(listener);
  }

  /** Has {@code listener} told of each node whose frame has come through a gatherer. */
  void onHeardIndirectly(Consumer<NodeId> listener) {
    heardIndirectly = listener;
  }

  void inquireSoon(Route route) {
    newlyInDoubt.add(route);
  }

  void inquire(int shard) {
    ShardMetadata record = map.record(shard);
    if (record != null) {
      record.members().forEach(member -> send(member, new ForwardMessage.Inquiry(shard)));
    }
  }

  /** Invocations have waited long, which may be the fault of this node's link to the owner. */
  void suspectLink(int shard) {
    ShardMetadata record = map.record(shard);
    if (record != null && record.owner() != null) {
      network.suspect(record.owner().node(), record.electors());
    }
  }

  void send(NodeId to, ForwardMessage message) {
    send(to, message, message instanceof ForwardMessage.Run run && run.invocation().canWait());
  }

  void send(NodeId to, ForwardMessage message, boolean canWait) {
    if (to.equals(self.node())) {
      handle(self, message, null);
      return;
    }
    if (message instanceof ForwardMessage.Run) {
      count(Count.FORWARDED_REQUESTS);
    }
    channels.add(to, message, canWait);
  }

  boolean hasRoom(NodeId node) {
    return node.equals(self.node()) || gathering.hasRoom(node);
  }

  void drainSoon(Route route) {
    withLines.add(route);
  }

  RepeatedRefusals repeatedRefusals() {
    return repeatedRefusals;
  }

  /** Returns when this node last ended a long pause, in which its clients waited unseen. */
  long wokeAtNanos() {
    return wokeAtNanos;
  }

  boolean knowsCredits(NodeId node) {
    return node.equals(self.node()) || network.speaks(node, ForwardMessage.CREDITS_LINK_VERSION);
  }

  long nanos() {
    return ports.clock().nanos();
  }

  long nextAttempt() {
    return ++attempts;
  }

  void account(long byteChange, int countChange) {
    pendingBytes += byteChange;
    pendingCount += countChange;
  }

  void time(PendingInvocation answered, Leg leg) {
    ports.metrics().forwardWait(Leg.UNSENT, answered.attemptedAtNanos - answered.startedAtNanos);
    ports.metrics().forwardWait(leg, nanos() - answered.attemptedAtNanos);
  }

  void count(Count what) {
    ports.metrics().count(what);
  }

  /**
   * A shard with no owner fills its part of the bound, and leaves the rest to the others. Large
   * invocations leave the last quarter to small ones, which are not refused for their shard's large
   * ones either. Otherwise a few that wait for a blocked handler would shut everybody out.
   */
  private boolean hasRoomIn(Route route, Invocation invocation) {
    long leftBytes = limits.nodeWaitingBytes() - pendingBytes;
    return invocation.weightBytes() > Route.LARGE_BYTES
        ? route.bytesAgainst(invocation.object()) < leftBytes - limits.nodeWaitingBytes() / 4
        : route.smallBytesAgainst(invocation.object()) < leftBytes;
  }

  private void onGap(NodeId node) {
    routes.values().forEach(route -> route.onLoss(node));
  }

  private Resequencer.Frame read(Peer from, NodeId via, byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    var header = Channel.Header.read(in);
    var messages = new ArrayList<ForwardMessage>();
    while (in.hasMore()) {
      ForwardMessage before = messages.isEmpty() ? null : messages.getLast();
      messages.add(checked(ForwardMessage.read(in, before), before));
    }
    return new Resequencer.Frame(from, via, header, messages, frame.length);
  }

  private void receive(Resequencer.Frame frame) {
    Peer from = frame.from();
    Reading reading = channels.to(from.node()).receive(from.run(), frame.header());
    if (reading == Reading.STALE) {
      return;
    }
    if (reading != Reading.IN_ORDER) {
      onGap(from.node());
    }
    if (!frame.messages().isEmpty() && frame.messages().getLast() instanceof ForwardMessage.Run) {
      gathering.onRequests(from.node(), frame.bytes());
    }
    for (ForwardMessage message : frame.messages()) {
      if (reading != Reading.FOR_EARLIER_RUN || !(message instanceof ForwardMessage.Done)) {
        handle(from, message, frame.via().equals(from.node()) ? Leg.DIRECT : Leg.GATHERED);
      }
    }
  }

  private void addDemand(int shard, int writes) {
    if (shard >= demand.length) {
      demand = Arrays.copyOf(demand, map.shardCount());
    }
    demand[shard] += writes;
  }

  private Route routeTo(int shard, long nowNanos) {
    Route route = routes.get(shard);
    if (route == null) {
      route = new Route(shard, this, map.record(shard), limits, nowNanos);
      routes.put(shard, route);
    }
    return route;
  }

  private void onRecord(ShardMetadata record) {
    withRoute(record.shard(), route -> route.onClaim(record.epoch()));
  }

  private void handle(Peer from, ForwardMessage message, @Nullable Leg leg) {
    switch (message) {
      case ForwardMessage.Run run -> responder.onRun(from, run);
      case ForwardMessage.Done done -> withRoute(done.shard(), route -> route.onOutcome(done, leg));
      case ForwardMessage.Cancel cancel -> responder.onCancel(from, cancel);
      case ForwardMessage.Inquiry inquiry -> responder.onInquiry(from.node(), inquiry);
      case ForwardMessage.Status status -> {
        if (status.record() != null) {
          map.learn(status.record());
        }
        withRoute(status.shard(), route -> route.onStatus(from.node(), status.servedEpoch()));
      }
    }
  }

  private ForwardMessage checked(ForwardMessage message, @Nullable ForwardMessage before) {
    if (message instanceof ForwardMessage.Run run
        && before instanceof ForwardMessage.Run like
        && run.shard() == like.shard()
        && run.invocation().object().equals(like.invocation().object())) {
      return message;
    }
    if (message.shard() >= map.shardCount()
        || (message instanceof ForwardMessage.Run run
            && run.invocation().object().shard(map) != run.shard())) {
      throw new MalformedException("a note names the wrong shard");
    }
    return message;
  }

  private void withRoute(int shard, Consumer<Route> action) {
    Route route = routes.get(shard);
    if (route != null) {
      action.accept(route);
    }
  }
}
