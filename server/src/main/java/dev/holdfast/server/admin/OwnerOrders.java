package dev.holdfast.server.admin;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.node.Node;
import dev.holdfast.runtime.node.shard.ShardEngine;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.port.StoppedObject;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Takes an operator's order to an object's owner, which answers once the effect is saved. */
final class OwnerOrders {
  static final byte PROTOCOL = (byte) 249;

  /**
   * Nodes before {@link #LINK_VERSION} send these frames to suspend or resume, and want no answer.
   */
  static final byte UNANSWERED_PROTOCOL = (byte) 252;

  /** An earlier owner knows only orders about calls, and would answer a drop before saving it. */
  private static final int LINK_VERSION = 12;

  /** Sent by position. */
  enum Order {
    RETRY_CALL,
    END_CALL,
    DROP_EVENT,
    SUSPEND,
    RESUME
  }

  /** Sent by position. */
  enum Outcome {
    DONE,
    NO_SUCH_CALL,
    NO_SUCH_EVENT,
    /** The node that was asked does not serve the shard, or has not answered in time. */
    UNKNOWN,
    /** Never sent: the owner is out of reach, or of a release that cannot confirm the order. */
    NOT_GIVEN
  }

  private final Canvass.Reach reach;
  private final Node node;
  private final OwnerRequests requests;

  OwnerOrders(Canvass.Reach reach, Node node) {
    this.reach = reach;
    this.node = node;
    requests = new OwnerRequests(reach, PROTOCOL, this::onOrder);
  }

  /** Any thread may call it. */
  CompletableFuture<Outcome> give(NodeId owner, Order order, ObjectAddress object, String name) {
    if (order == Order.RETRY_CALL || order == Order.END_CALL) {
      return send(owner, order, object, name);
    }
    return canConfirm(owner, object)
        .thenCompose(confirms ->
            confirms
                ? send(owner, order, object, name)
                : CompletableFuture.completedFuture(Outcome.NOT_GIVEN));
  }

  /** Call it on the loop. */
  void onFrame(Peer from, byte[] frame) {
    if (frame[0] == PROTOCOL) {
      requests.onFrame(from, frame);
      return;
    }
    var in = new Decoder(frame);
    in.tag();
    Order order = in.choice(new Order[] {Order.RESUME, Order.SUSPEND});
    carryOut(order, ObjectAddress.read(in), "", _ -> {});
  }

  /** A link tells its version only once it is open. An order about no call harmlessly opens it. */
  private CompletableFuture<Boolean> canConfirm(NodeId owner, ObjectAddress object) {
    Supplier<CompletableFuture<Boolean>> speaks =
        () -> reach.loop().ask(() -> reach.network().speaks(owner, LINK_VERSION));
    return speaks
        .get()
        .thenCompose(atOnce ->
            atOnce
                ? CompletableFuture.completedFuture(true)
                : send(owner, Order.RETRY_CALL, object, "").thenCompose(_ -> speaks.get()));
  }

  private CompletableFuture<Outcome> send(
      NodeId owner, Order order, ObjectAddress object, String name) {
    Encoder request = new Encoder().choice(order);
    object.write(request);
    return requests
        .ask(owner, request.text(name))
        .thenApply(answer ->
            answer.map(it -> new Decoder(it).choice(Outcome.values())).orElse(Outcome.UNKNOWN));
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
      case DROP_EVENT -> node.shards().parked(parked -> drop(object, name, parked, reply));
      case SUSPEND -> shard.suspend(object, () -> reply.accept(Outcome.DONE));
      case RESUME -> shard.resume(object, () -> reply.accept(Outcome.DONE));
    }
  }

  private void drop(
      ObjectAddress object, String event, List<ParkedEvent> parked, Consumer<Outcome> reply) {
    ShardEngine shard = node.shards().engineOf(object).orElse(null);
    if (shard == null) {
      reply.accept(Outcome.UNKNOWN);
      return;
    }
    boolean isParked =
        parked.stream().anyMatch(it -> it.object().equals(object) && it.event().equals(event));
    boolean isQuarantined =
        node.shards().stopped().stream()
            .filter(it -> it.cause() == StoppedObject.Cause.QUARANTINED)
            .anyMatch(it -> it.object().equals(object) && it.event().equals(event));
    if (isParked || isQuarantined) {
      shard.drop(object, event, () -> reply.accept(Outcome.DONE));
    } else {
      reply.accept(Outcome.NO_SUCH_EVENT);
    }
  }
}
