package dev.holdfast.runtime.feed;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;

/**
 * A relay asks for a feed's version, and subscribes or stays subscribed. It travels as an ordinary
 * read of the object, so it is gated by G2 and G3, and finds the owner through a takeover.
 *
 * @param wanted what the relay lacks that no push will bring
 * @param have the relay's version, if it wants the changes after it
 */
record Probe(NodeId relay, Extra wanted, long have) {
  /** What an answer carries besides the version. */
  enum Extra {
    NOTHING,
    /** A {@link Push}. An owner that no longer has the changes gives the view. */
    CHANGES,
    VIEW
  }

  static Probe read(ObjectRequest request) {
    var in = new Decoder(request.body());
    return new Probe(NodeId.read(in), in.choice(Extra.values()), in.number());
  }

  ObjectRequest toRequest(Topic topic) {
    var body = new Encoder();
    relay.write(body);
    body.choice(wanted).number(have);
    ObjectAddress object = topic.object();
    return new ObjectRequest(
        object, ObjectRequest.PROBE, topic.feed(), body.toBytes(), null, false);
  }

  /** The feed's version, and the encoded extra that brings the relay to it. */
  record Answer(long version, Extra extra, byte[] bytes) {
    static final int STATUS = 200;

    static Answer read(Response response) {
      var in = new Decoder(response.body());
      return new Answer(in.number(), in.choice(Extra.values()), in.bytes());
    }

    Response toResponse() {
      var out = new Encoder().number(version).choice(extra).bytes(bytes);
      return new Response(STATUS, out.toBytes());
    }
  }
}
