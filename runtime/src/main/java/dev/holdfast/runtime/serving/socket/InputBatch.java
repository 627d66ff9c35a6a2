package dev.holdfast.runtime.serving.socket;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import java.util.List;

/**
 * Some of a session's inputs, on their way to the owner. One with none is a heartbeat. The owner
 * answers each with a {@link Receipt}.
 *
 * @param session a random number above 0
 * @param birth what {@link Directive.Born} has told the entry node, or 0 if it has heard none
 * @param attachment a number that the entry node raises to ask for a new stream
 * @param delivered the number of the last stored {@link Delivery} that the entry node has passed
 * @param acknowledged the last input for which it has had a receipt
 * @param first the number of the first of {@code inputs}
 */
record InputBatch(
    long session,
    NodeId node,
    long birth,
    long attachment,
    long delivered,
    long acknowledged,
    long first,
    List<Input> inputs) {
  /** A request that may write must have a key. Nothing is kept under this one. */
  private static final String KEY = "\n";

  static InputBatch of(ObjectRequest request) {
    var in = new Decoder(request.body());
    return new InputBatch(
        in.number(),
        NodeId.read(in),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.list(Input::read));
  }

  ObjectRequest toRequest(ObjectAddress object) {
    var out = new Encoder(256).number(session);
    node.write(out);
    out.number(birth).number(attachment).number(delivered).number(acknowledged).number(first);
    byte[] body = out.list(inputs, Input::write).toBytes();
    return new ObjectRequest(object, ObjectRequest.SOCKET, "/", body, KEY, false);
  }
}
