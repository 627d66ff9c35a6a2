package dev.holdfast.server.admin;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.Node;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.runtime.shard.ShardTenant;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Takes an operator's order about one call or event to its owner, and brings the outcome back. */
final class OwnerOrders {
  static final byte PROTOCOL = (byte) 249;

  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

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

  private enum Kind {
    ORDER,
    OUTCOME
  }

  private final Canvass.Reach reach;
  private final Node node;

  /** The admin port bounds how many orders are under way. */
  private final Map<Long, CompletableFuture<Outcome>> awaited = new HashMap<>();

  private long sent;

  OwnerOrders(Canvass.Reach reach, Node node) {
    this.reach = reach;
    this.node = node;
  }

  /** Any thread may call it. */
  CompletableFuture<Outcome> give(NodeId owner, Order order, ObjectAddress object, String name) {
    var outcome = new CompletableFuture<Outcome>();
    reach
        .loop()
        .execute(() -> {
          long number = ++sent;
          awaited.put(number, outcome);
          reach.loop().after(PATIENCE_NANOS, () -> finish(number, Outcome.UNKNOWN));
          Encoder frame = start(Kind.ORDER, reach.self().run(), number).choice(order);
          object.write(frame);
          send(owner, frame.text(name));
        });
    return outcome;
  }

  /** Call it on the loop. */
  void onFrame(Peer from, byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    Kind kind = in.choice(Kind.values());
    long run = in.number();
    long number = in.number();
    if (kind == Kind.ORDER) {
      carryOut(
          in.choice(Order.values()),
          ObjectAddress.read(in),
          in.text(),
          outcome -> send(from.node(), start(Kind.OUTCOME, run, number).choice(outcome)));
    } else if (run == reach.self().run()) {
      finish(number, in.choice(Outcome.values()));
    }
  }

  private void carryOut(Order order, ObjectAddress object, String name, Consumer<Outcome> reply) {
    ShardTenant shard = node.shards().tenantOf(object).orElse(null);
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
    ShardTenant shard = node.shards().tenantOf(object).orElse(null);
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

  private void finish(long number, Outcome outcome) {
    CompletableFuture<Outcome> waiting = awaited.remove(number);
    if (waiting != null) {
      waiting.completeAsync(() -> outcome);
    }
  }

  private static Encoder start(Kind kind, long run, long number) {
    return new Encoder().tag(PROTOCOL).choice(kind).number(run).number(number);
  }

  private void send(NodeId to, Encoder frame) {
    reach.network().send(to, Network.Lane.LIVE, frame.toBytes());
  }
}
