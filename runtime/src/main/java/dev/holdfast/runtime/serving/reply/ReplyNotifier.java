package dev.holdfast.runtime.serving.reply;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.object.turn.Output;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.ResponseCodec;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Sends a final reply to the nodes whose clients wait for it. That only saves time: a node that
 * hears nothing asks again. For the loop only.
 */
public final class ReplyNotifier {
  /** The first byte of its frames, which go only to nodes that have sent an {@link Await}. */
  public static final int PROTOCOL = 8;

  private static final int SUBSCRIPTIONS_MAX = 100_000;
  private static final long SUBSCRIPTION_NANOS = 2 * ReplyWaiters.POLL_NANOS_MAX;

  private final NodeId self;
  private final Network network;
  private final Clock clock;
  private final Consumer<byte[]> ownFrames;

  /** The one that was renewed longest ago is first. */
  private final SequencedMap<ReplyId, Subscription> subscriptions = new LinkedHashMap<>();

  private static final class Subscription {
    final Set<NodeId> nodes = new LinkedHashSet<>();
    long renewedAtNanos;
  }

  /** {@code ownFrames} takes the frames that are for this node itself. */
  public ReplyNotifier(NodeId self, Network network, Clock clock, Consumer<byte[]> ownFrames) {
    this.self = self;
    this.network = network;
    this.clock = clock;
    this.ownFrames = ownFrames;
  }

  /** Forgets the nodes that have ceased to ask. */
  public void tick(long nowNanos) {
    while (!subscriptions.isEmpty()
        && nowNanos - subscriptions.firstEntry().getValue().renewedAtNanos > SUBSCRIPTION_NANOS) {
      subscriptions.pollFirstEntry();
    }
  }

  void subscribe(Await await) {
    var reply = new ReplyId(await.object(), await.id());
    Subscription subscription = subscriptions.computeIfAbsent(reply, _ -> new Subscription());
    subscription.nodes.add(await.asker());
    subscription.renewedAtNanos = clock.nanos();
    subscriptions.putLast(reply, subscription);
    if (subscriptions.size() > SUBSCRIPTIONS_MAX) {
      subscriptions.pollFirstEntry();
    }
  }

  /** For any thread: returns the output of a turn that has settled a reply. */
  Output announcement(ReplyId reply, Response response) {
    return new ResponseOutput(response, it -> announce(reply, it));
  }

  private void announce(ReplyId reply, Response response) {
    Subscription subscription = subscriptions.remove(reply);
    if (subscription == null) {
      return;
    }
    var out = new Encoder(64 + response.sizeBytes()).tag(PROTOCOL);
    reply.object().write(out);
    byte[] frame = ResponseCodec.write(response, out.text(reply.id())).toBytes();
    for (NodeId node : subscription.nodes) {
      if (node.equals(self)) {
        ownFrames.accept(frame);
      } else if (network.hasRoom(node)) {
        network.send(node, Network.Lane.LIVE, frame);
      }
    }
  }
}
