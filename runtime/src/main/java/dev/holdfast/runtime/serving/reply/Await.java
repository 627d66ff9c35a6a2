package dev.holdfast.runtime.serving.reply;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;

/**
 * An entry node's question about a pending reply. The owner answers at once, with the final reply
 * or with an {@link Interim}, and in the second case tells the node when there is a final one.
 */
public record Await(ObjectAddress object, String id, NodeId asker) {
  /** The method of the request that carries it. No route has it. */
  public static final String METHOD = "AWAIT";

  /** A request that may write must have a key. Nothing is kept under this one. */
  private static final String KEY = "\n";

  static Await of(ObjectRequest request) {
    var in = new Decoder(request.body());
    return new Await(request.object(), in.text(), NodeId.read(in));
  }

  ObjectRequest toRequest() {
    var out = new Encoder().text(id);
    asker.write(out);
    return new ObjectRequest(object, METHOD, "/", out.toBytes(), KEY, false);
  }
}
