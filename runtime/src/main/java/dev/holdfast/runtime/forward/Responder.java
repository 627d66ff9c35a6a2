package dev.holdfast.runtime.forward;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.runtime.forward.Outcome.Miss;
import dev.holdfast.runtime.port.Refusal;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** The owner's end of forwarding: it runs errands, and says which shards this node serves. */
final class Responder {
  private final Peer self;
  private final ShardMap map;
  private final Reception reception;
  private final Forwarder forwarder;
  private final Cancellations cancellations;

  /** By shard, the nodes that were told that this one does not serve it. */
  private final Map<Integer, Set<NodeId>> askers = new HashMap<>();

  Responder(
      Peer self,
      ShardMap map,
      Reception reception,
      Forwarder forwarder,
      Cancellations cancellations) {
    this.cancellations = cancellations;
    this.self = self;
    this.map = map;
    this.reception = reception;
    this.forwarder = forwarder;
  }

  /** Runs an attempt of this node's own. */
  void onOwnRun(Note.Run run, Route route) {
    run(
        run,
        true,
        new Attempt(self, run) {
          @Override
          public void accept(Outcome outcome) {
            route.onOutcome(number, outcome);
          }
        });
  }

  /** Runs an attempt from another node, and answers it unless that node restarts meanwhile. */
  void onRun(Peer from, Channel channel, Note.Run run) {
    run(
        run,
        forwarder.hasRoom(from.node()),
        new Attempt(from, run) {
          @Override
          public void accept(Outcome outcome) {
            if (channel.peerRun() == sender.run()) {
              channel.add(new Note.Done(shard, number, outcome));
            }
          }
        });
  }

  void onInquiry(NodeId asker, Note.Inquiry inquiry) {
    Note.Status status = status(inquiry.shard());
    if (status.servedEpoch() == 0 && !asker.equals(self.node())) {
      askers.computeIfAbsent(inquiry.shard(), _ -> new LinkedHashSet<>()).add(asker);
    }
    forwarder.send(asker, status);
  }

  void onServing(int shard) {
    Set<NodeId> waiting = askers.remove(shard);
    if (waiting != null) {
      waiting.forEach(node -> forwarder.send(node, status(shard)));
    }
    forwarder.send(self.node(), status(shard));
  }

  private void run(Note.Run run, boolean roomToAnswer, Sender answer) {
    // An epoch has one run of one owner, whose channel has seen any earlier copy of this frame.
    if (run.epoch() == 0 || run.epoch() != reception.servedEpoch(run.shard())) {
      answer.accept(Miss.NOT_OWNER);
    } else if (!roomToAnswer) {
      answer.accept(new Outcome.Refused(Refusal.LINK_FULL));
    } else {
      reception.receive(run.shard(), run.errand(), answer);
    }
  }

  private Note.Status status(int shard) {
    return new Note.Status(shard, reception.servedEpoch(shard), map.record(shard));
  }

  private abstract class Attempt implements Sender {
    final Peer sender;
    final int shard;
    final long number;

    Attempt(Peer sender, Note.Run run) {
      this.sender = sender;
      shard = run.shard();
      number = run.attempt();
    }

    @Override
    public boolean isCancelled() {
      return cancellations.contains(sender, shard, number);
    }
  }
}
