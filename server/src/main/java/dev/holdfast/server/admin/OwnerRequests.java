package dev.holdfast.server.admin;

import dev.holdfast.host.thread.Errands;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Carries one kind of an operator's requests to an object's owner, and brings the answers back. */
final class OwnerRequests {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private enum Kind {
    REQUEST,
    ANSWER
  }

  /** Runs on the owner's loop. It may answer later, on the loop, or never. */
  interface Handler {
    void handle(Decoder request, Consumer<byte[]> answer);
  }

  private final Executor errands = Errands.pool("admin-errand", 4);
  private final Canvass.Reach reach;
  private final byte protocol;
  private final Handler handler;

  /** The admin port bounds how many requests are under way. */
  private final Map<Long, CompletableFuture<Optional<byte[]>>> awaited = new HashMap<>();

  private long sent;

  OwnerRequests(Canvass.Reach reach, byte protocol, Handler handler) {
    this.reach = reach;
    this.protocol = protocol;
    this.handler = handler;
  }

  /** Completes off the loop, and empty if no answer came in time. Any thread may call it. */
  CompletableFuture<Optional<byte[]>> ask(NodeId owner, Encoder request) {
    var answer = new CompletableFuture<Optional<byte[]>>();
    reach
        .loop()
        .execute(() -> {
          long number = ++sent;
          awaited.put(number, answer);
          reach.loop().after(TIMEOUT_NANOS, () -> finish(number, Optional.empty()));
          send(owner, Kind.REQUEST, reach.self().run(), number, request.toBytes());
        });
    return answer;
  }

  /** Call it on the loop. */
  void onFrame(Peer from, byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    Kind kind = in.choice(Kind.values());
    long run = in.number();
    long number = in.number();
    if (kind == Kind.REQUEST) {
      handler.handle(
          new Decoder(in.bytes()), it -> send(from.node(), Kind.ANSWER, run, number, it));
    } else if (run == reach.self().run()) {
      finish(number, Optional.of(in.bytes()));
    }
  }

  private void finish(long number, Optional<byte[]> answer) {
    CompletableFuture<Optional<byte[]>> waiting = awaited.remove(number);
    if (waiting != null) {
      waiting.completeAsync(() -> answer, errands);
    }
  }

  /** A frame that is too large would halt the node. */
  private void send(NodeId to, Kind kind, long run, long number, byte[] body) {
    byte[] frame =
        new Encoder().tag(protocol).choice(kind).number(run).number(number).bytes(body).toBytes();
    if (frame.length <= Network.FRAME_BYTES_MAX) {
      reach.network().send(to, Network.Lane.LIVE, frame);
    }
  }
}
