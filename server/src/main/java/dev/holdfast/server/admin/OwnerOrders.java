package dev.holdfast.server.admin;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.Node;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.runtime.shard.ShardEngine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Takes an operator's order about one call or event to its owner, and brings the outcome back. */
final class OwnerOrders {
  static final byte PROTOCOL = (byte) 249;

  /** Sent by position. */
  enum Order {
    RETRY_CALL,
    END_CALL,
    DROP_EVENT
  }

  /** Sent by position. */
  enum Outcome {
    DONE,
    NO_SUCH_CALL,
    NO_SUCH_EVENT,
    /** The node that was asked does not serve the shard, or has not answered in time. */
    UNKNOWN
  }

  private final Node node;
  private final OwnerRequests requests;

  OwnerOrders(Canvass.Reach reach, Node node) {
    this.node = node;
    requests = new OwnerRequests(reach, PROTOCOL, this::onOrder);
  }

  /** Any thread may call it. */
  CompletableFuture<Outcome> give(NodeId owner, Order order, ObjectAddress object, String name) {
    Encoder request = new Encoder().choice(order);
    object.write(request);
    return requests
        .ask(owner, request.text(name))
        .thenApply(answer ->
            answer.map(it -> new Decoder(it).choice(Outcome.values())).orElse(Outcome.UNKNOWN));
  }

  /** Call it on the loop. */
  void onFrame(Peer from, byte[] frame) {
    requests.onFrame(from, frame);
  }

  private void onOrder(Decoder in, Consumer<byte[]> answer) {
    carryOut(
        in.choice(Order.values()),
        ObjectAddress.read(in),
        in.text(),
        outcome -> answer.accept(new Encoder().choice(outcome).toBytes()));
  }

  private void carryOut(Order order, ObjectAddress object, String name, Consumer<Outcome> reply) {
    ShardEngine shard = node.shards().engineOf(object).orElse(null);
    if (shard == null) {
      reply.accept(Outcome.UNKNOWN);
      return;
    }
    Consumer<Boolean> done = found -> reply.accept(found ? Outcome.DONE : Outcome.NO_SUCH_CALL);
    switch (order) {
      case RETRY_CALL -> shard.retryCall(object, name, done);
      case END_CALL -> shard.endCall(object, name, done);
      case DROP_EVENT -> node.shards().parked(parked -> reply.accept(drop(object, name, parked)));
    }
  }

  private Outcome drop(ObjectAddress object, String event, List<ParkedEvent> parked) {
    ShardEngine shard = node.shards().engineOf(object).orElse(null);
    if (shard == null) {
      return Outcome.UNKNOWN;
    }
    boolean isParked =
        parked.stream().anyMatch(it -> it.object().equals(object) && it.event().equals(event));
    boolean isQuarantined =
        node.shards().stopped().stream()
            .filter(it -> it.cause() == StoppedObject.Cause.QUARANTINED)
            .anyMatch(it -> it.object().equals(object) && it.event().equals(event));
    if (!isParked && !isQuarantined) {
      return Outcome.NO_SUCH_EVENT;
    }
    shard.drop(object, event);
    return Outcome.DONE;
  }
}
