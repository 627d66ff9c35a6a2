package dev.holdfast.runtime.feed;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import org.jspecify.annotations.Nullable;

/**
 * A relay asks for a feed's version, and subscribes or stays subscribed. It travels as an ordinary
 * read of the object, so it is gated by G2 and G3, and finds the owner through a takeover.
 *
 * @param wantsView whether the relay lacks something that no push will bring
 */
record Probe(NodeId relay, boolean wantsView) {
  static Probe read(ObjectRequest request) {
    var in = new Decoder(request.body());
    return new Probe(NodeId.read(in), in.flag());
  }

  ObjectRequest toRequest(Topic topic) {
    var body = new Encoder();
    relay.write(body);
    body.flag(wantsView);
    ObjectAddress object = topic.object();
    return new ObjectRequest(
        object, ObjectRequest.PROBE, topic.feed(), body.toBytes(), null, false);
  }

  /** The feed's version, and its encoded view at that version if the relay wanted it. */
  record Answer(long version, byte @Nullable [] view) {
    static final int STATUS = 200;

    static Answer read(Response response) {
      var in = new Decoder(response.body());
      return new Answer(in.number(), in.flag() ? in.bytes() : null);
    }

    Response toResponse() {
      var out = new Encoder().number(version).flag(view != null);
      return new Response(STATUS, (view == null ? out : out.bytes(view)).toBytes());
    }
  }
}
