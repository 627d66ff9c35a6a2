package dev.holdfast.server.admin;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.Node;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.shard.ShardTenant;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Takes an operator's order about one outside call to its owner, and brings the outcome back. */
final class CallOrders {
  static final byte PROTOCOL = (byte) 249;

  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** Sent by position. */
  enum Order {
    RETRY,
    END
  }

  /** Sent by position. */
  enum Outcome {
    DONE,
    NO_SUCH_CALL,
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

  CallOrders(Canvass.Reach reach, Node node) {
    this.reach = reach;
    this.node = node;
  }

  /** Any thread may call it. */
  CompletableFuture<Outcome> give(NodeId owner, Order order, ObjectAddress object, String call) {
    var outcome = new CompletableFuture<Outcome>();
    reach
        .loop()
        .execute(() -> {
          long number = ++sent;
          awaited.put(number, outcome);
          reach.loop().after(PATIENCE_NANOS, () -> finish(number, Outcome.UNKNOWN));
          Encoder frame = start(Kind.ORDER, reach.self().run(), number).choice(order);
          object.write(frame);
          send(owner, frame.text(call));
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

  private void carryOut(Order order, ObjectAddress object, String call, Consumer<Outcome> reply) {
    ShardTenant shard = node.shards().tenantOf(object).orElse(null);
    if (shard == null) {
      reply.accept(Outcome.UNKNOWN);
      return;
    }
    Consumer<Boolean> done = found -> reply.accept(found ? Outcome.DONE : Outcome.NO_SUCH_CALL);
    switch (order) {
      case RETRY -> shard.retryCall(object, call, done);
      case END -> shard.endCall(object, call, done);
    }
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
