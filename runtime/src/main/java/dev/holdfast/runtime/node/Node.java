package dev.holdfast.runtime.node;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.OwnershipListener;
import dev.holdfast.replication.Replicator;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.port.Ports;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.PageQuery;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.backup.upload.ContinuousBackup;
import dev.holdfast.runtime.backup.upload.Site;
import dev.holdfast.runtime.node.shard.Shards;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.port.RuntimeStats;
import dev.holdfast.runtime.routing.Detours;
import dev.holdfast.runtime.routing.Forwarder;
import dev.holdfast.runtime.routing.Reachability;
import dev.holdfast.runtime.serving.feed.Feeds;
import dev.holdfast.runtime.serving.feed.Joiner;
import dev.holdfast.runtime.serving.feed.ViewReads;
import dev.holdfast.runtime.serving.listing.Clerks;
import dev.holdfast.runtime.serving.listing.Lister;
import dev.holdfast.runtime.serving.reply.ReplyNotifier;
import dev.holdfast.runtime.serving.reply.WaitingPlaces;
import dev.holdfast.runtime.serving.request.Ingress;
import dev.holdfast.runtime.serving.socket.EntrySocket;
import dev.holdfast.runtime.serving.socket.SocketClient;
import dev.holdfast.runtime.serving.socket.SocketSessions;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A whole node but for its I/O: replication, and the runtime on top of it. The server and the
 * simulator drive the same class through different ports.
 *
 * <p>Call every method on the loop, where every callback runs too. If one throws, other than as
 * {@link #onFrame} says, the node must stop.
 */
public final class Node {
  private final AppDefinition application;
  private final Replicator replicator;
  private final Detours detours;
  private final Reachability reachability;
  private final Shards shards;
  private final Ingress ingress;
  private final Feeds feeds;
  private final Ports ports;
  private final Clerks clerks;
  private final ViewReads viewReads;

  /** Makes a node from what the coordinator told it and what it found on its disk. */
  public Node(
      Registration registration,
      FoundDisk disk,
      Ports ports,
      Settings settings,
      AppDefinition application,
      RuntimePorts runtimePorts,
      Limits limits) {
    this.application = application;
    this.ports = ports;
    replicator =
        new Replicator(
            registration,
            disk,
            ports,
            settings,
            this::open,
            this::takeDemand,
            runtimePorts.clock()::nanos);
    detours =
        new Detours(
            replicator.self().node(), ports.network(), runtimePorts.clock(), this::onDetouredFrame);
    feeds =
        new Feeds(
            replicator.self().node(),
            application::build,
            replicator.map(),
            detours,
            runtimePorts.clock(),
            this::submit,
            limits.nodeViewBytes(),
            limits.feedFanOut(),
            runtimePorts.timeLimit());
    shards =
        new Shards(
            replicator.self(),
            replicator.map(),
            detours,
            ports.store(),
            application,
            feeds.subscribers(),
            runtimePorts,
            limits);
    clerks = new Clerks(replicator.map());
    reachability = new Reachability(replicator, shards.forwarder(), runtimePorts.clock());
    shards.forwarder().onWanted(replicator::onWanted);
    ingress = new Ingress(shards.forwarder(), shards.replyWaiters(), runtimePorts);
    viewReads = new ViewReads(application, runtimePorts, limits, feeds, ingress::submit);
  }

  /** Has the node upload its shards' logs. Call it before the start. */
  public void backUpTo(Site site) {
    replicator.keepLogsForBackup();
    shards.backup().uploadTo(site, ports.store(), replicator::roster);
  }

  /** Starts the node, and runs {@code ready} once it answers its peers. */
  public void start(Runnable ready) {
    replicator.start(ready);
  }

  /**
   * Answers a client's request exactly once, perhaps inline, wherever its object is. Returns what
   * to run if the client gives up, so that the request is dropped unless its turn has begun.
   */
  public Runnable submit(ObjectRequest request, Consumer<Response> done) {
    return submit(request, WaitingPlaces.UNLIMITED, done);
  }

  /** The same for a client that needs one of {@code places} if its reply is deferred. */
  public Runnable submit(ObjectRequest request, WaitingPlaces places, Consumer<Response> done) {
    if (request.isListing()) {
      new Lister(clerks, ingress::submit, done).fill(PageQuery.read(request));
      return () -> {};
    }
    String view = application.router().viewOf(request);
    return view == null
        ? ingress.submit(request, places, done)
        : viewReads.submit(request, view, done);
  }

  /** Lets a client watch a feed through this node, wherever its object is. */
  public void watch(Routed.ToFeed request, Joiner joiner) {
    if (isCutOff()) {
      joiner.refused(Problems.UNAVAILABLE);
    } else {
      feeds.watch(request.object(), () -> application.newest().router().feedOf(request), joiner);
    }
  }

  /** Asks an object to accept a client's socket, wherever it is. A refusal may come inline. */
  public EntrySocket openSocket(Routed.ToSocket request, SocketClient client) {
    return shards.socketSessions().open(request.handshake(), client);
  }

  /** Returns whether the node has lost touch with most of its peers. Any thread may ask. */
  public boolean isCutOff() {
    return reachability.isCutOff();
  }

  /**
   * Takes a frame from a peer.
   *
   * @throws MalformedException if it makes no sense. Close the link; the node is unharmed.
   */
  public void onFrame(Peer from, byte[] frame) {
    reachability.onHeard(from.node());
    shards.backup().greet(from);
    switch (new Decoder(frame).tag()) {
      case Replicator.PROTOCOL -> replicator.onFrame(from, frame);
      case Detours.PROTOCOL -> detours.onFrame(from, frame);
      case ContinuousBackup.PROTOCOL -> shards.backup().onFrame(from.node(), frame);
      default -> onRuntimeFrame(from, frame);
    }
  }

  /** The live link to a node has closed, or could not be opened. */
  public void onLinkClosed(NodeId node) {
    replicator.onLinkClosed(node);
    shards.backup().onLinkClosed(node);
    if (detours.isDirect(node)) {
      shards.forwarder().onLoss(node);
    }
  }

  /**
   * Returns how long the next tick may wait. It is longer while the node is idle, as waking up is
   * most of what that costs, so ask again after each {@link #flush}.
   */
  public long nanosUntilTick() {
    boolean awaited = shards.isWaiting() || feeds.hasWatchers() || !viewReads.isAtRest();
    return awaited
        ? Settings.TICK_NANOS
        : Math.max(
            Settings.TICK_NANOS,
            Math.min(replicator.restNanos(), shards.backup().nanosUntilTick()));
  }

  /** Call this as often as {@link #nanosUntilTick} says. */
  public void tick() {
    replicator.tick();
    shards.tick();
    detours.tick();
    reachability.tick();
    if (isCutOff()) {
      feeds.dismissAll();
    }
    shards.backup().tick(isCutOff(), shards.shortOfDisk());
    feeds.tick();
    viewReads.tick();
    feeds.dismissStranded(reachability::isCutOffFrom);
    shards.socketSessions().awaitOwners(reachability::lacksOnlyAnOwner);
  }

  /** Call this after each burst of events, ticks and posted tasks. */
  public void flush() {
    // Each feeds the other: the runtime appends, and replication's flush can open gates.
    shards.flush();
    replicator.flush();
    shards.flush();
  }

  /**
   * Call this after each {@link #flush}. If that held frames back for less than a tick, this says
   * how soon there must be another, even if nothing else happens.
   */
  public void setAlarm(LongConsumer wakeAfterNanos) {
    shards.forwarder().setAlarm(wakeAfterNanos);
  }

  /** Returns the protocol, for its map, its status and its operator's commands. */
  public Replicator replicator() {
    return replicator;
  }

  /** Returns the shards that it serves, for an operator to watch, mend, back up and restore. */
  public Shards shards() {
    return shards;
  }

  /** Returns how many requests and messages it is carrying, or running for other nodes. */
  public int requestsInHand() {
    return shards.forwarder().inHandCount() + viewReads.waitingReads();
  }

  /** Returns how much the runtime holds now. */
  public RuntimeStats stats() {
    return shards.stats();
  }

  private void onDetouredFrame(Peer from, byte[] frame) {
    reachability.onHeardByDetour(from.node());
    onRuntimeFrame(from, frame);
  }

  /** These alone may come by a detour. */
  private void onRuntimeFrame(Peer from, byte[] frame) {
    switch (frame[0]) {
      case Forwarder.PROTOCOL, Forwarder.GATHERED_PROTOCOL ->
          shards.forwarder().onFrame(from, frame);
      case Feeds.PROTOCOL -> feeds.onFrame(frame);
      case SocketSessions.PROTOCOL -> shards.socketSessions().onFrame(frame);
      case ReplyNotifier.PROTOCOL -> shards.replyWaiters().onFrame(frame);
      default -> throw new MalformedException("unknown protocol");
    }
  }

  private Map<Integer, Long> takeDemand() {
    return shards.forwarder().takeDemand();
  }

  private OwnershipListener open(Ownership ownership) {
    return shards.open(ownership);
  }
}
