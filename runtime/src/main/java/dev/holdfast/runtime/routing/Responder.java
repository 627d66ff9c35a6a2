package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.runtime.admission.Credits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.routing.Outcome.Miss;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;

/** The owner's end of forwarding: it runs invocations, and says which shards this node serves. */
final class Responder {
  private final Peer self;
  private final ShardMap map;
  private final Reception reception;
  private final Forwarder forwarder;
  private final Channels channels;

  /** By shard, the nodes that were told that this one does not serve it. */
  private final Map<Integer, Set<NodeId>> askers = new HashMap<>();

  private final Cancellations cancellations = new Cancellations();
  private final LinkShares linkShares;
  private IntConsumer wanted = _ -> {};
  private int unanswered;

  Responder(Peer self, ShardMap map, Reception reception, Forwarder forwarder, Channels channels) {
    this.self = self;
    this.map = map;
    this.reception = reception;
    this.forwarder = forwarder;
    this.channels = channels;
    linkShares = new LinkShares(forwarder::hasRoom);
  }

  void onRun(Peer from, ForwardMessage.Run run) {
    unanswered += from.equals(self) ? 0 : 1;
    var answer = new Attempt(from, run.shard(), run.attempt(), run.invocation());
    // An epoch has one run of one owner, whose channel has seen any earlier copy of this frame.
    if (run.epoch() == 0 || run.epoch() != reception.servedEpoch(run.shard())) {
      answer.accept(Miss.NOT_OWNER);
    } else if (!hasRoomToAnswer(from.node(), run.invocation())) {
      answer.accept(new Outcome.Refused(Refusal.LINK_FULL));
    } else {
      Credits credits = run.demand() == 0 ? null : reception.creditsOf(run.invocation().object());
      if (credits != null) {
        credits.onDemand(from.node(), run.demand(), forwarder.nanos());
      }
      reception.receive(run.shard(), run.invocation(), answer);
    }
  }

  /** Returns how many of other nodes' invocations have no outcome yet. */
  int unansweredCount() {
    return unanswered;
  }

  void onCancel(Peer from, ForwardMessage.Cancel cancel) {
    cancellations.add(from, cancel.shard(), cancel.attempt(), forwarder.nanos());
  }

  void tick(long nowNanos, long deadlineNanos) {
    cancellations.expire(nowNanos, deadlineNanos);
    linkShares.tick();
  }

  void onInquiry(NodeId asker, ForwardMessage.Inquiry inquiry) {
    ForwardMessage.Status status = status(inquiry.shard());
    if (status.servedEpoch() == 0) {
      wanted.accept(inquiry.shard());
    }
    if (status.servedEpoch() == 0 && !asker.equals(self.node())) {
      askers.computeIfAbsent(inquiry.shard(), _ -> new LinkedHashSet<>()).add(asker);
    }
    forwarder.send(asker, status);
  }

  void onWanted(IntConsumer listener) {
    wanted = listener;
  }

  void onServing(int shard) {
    Set<NodeId> waiting = askers.remove(shard);
    if (waiting != null) {
      waiting.forEach(node -> forwarder.send(node, status(shard)));
    }
    forwarder.send(self.node(), status(shard));
  }

  /** What sockets are sent goes in streams, which wait for the link itself to have room (S4). */
  private boolean hasRoomToAnswer(NodeId node, Invocation invocation) {
    boolean isOfSockets =
        invocation instanceof Invocation.Request(var request)
            && request.method().equals(ObjectRequest.SOCKET);
    return isOfSockets ? forwarder.hasRoom(node) : linkShares.admits(node, invocation.object());
  }

  private ForwardMessage.Status status(int shard) {
    return new ForwardMessage.Status(shard, reception.servedEpoch(shard), map.record(shard));
  }

  /** It is answered unless its node has restarted meanwhile. */
  private final class Attempt implements Sender {
    /** Workers ask it, and would miss their cache on the responder, which the loop writes. */
    private final Cancellations cancelled = cancellations;

    private final Peer from;
    private final int shard;
    private final long number;
    private final ObjectAddress object;
    private final boolean canWait;

    Attempt(Peer from, int shard, long number, Invocation invocation) {
      this.from = from;
      this.shard = shard;
      this.number = number;
      object = invocation.object();
      canWait = invocation.canWait();
    }

    @Override
    public boolean hasGone() {
      return cancelled.contains(from, shard, number);
    }

    @Override
    public void accept(Outcome outcome) {
      boolean own = from.equals(self);
      unanswered -= own ? 0 : 1;
      if (own || channels.to(from.node()).peerRun() == from.run()) {
        Credits credits = reception.creditsOf(object);
        int share =
            credits != null && forwarder.knowsCredits(from.node())
                ? credits.shareOf(from.node())
                : 0;
        forwarder.send(
            from.node(), new ForwardMessage.Done(shard, number, share, outcome), canWait);
        if (!own && outcome instanceof Outcome.Answered(var response)) {
          linkShares.onSent(from.node(), object, response.body().length);
        }
      }
    }
  }
}
