package dev.holdfast.runtime.serving.feed;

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
 * @param wanted what the relay lacks that no push will bring
 * @param have the relay's version
 * @param stamp that of the relay's copy, or null if the relay cannot vouch for its copy
 */
record Probe(NodeId relay, Extra wanted, long have, @Nullable Stamp stamp) {
  /** What a relay asks for besides the version. */
  enum Extra {
    NOTHING,
    /** A {@link Push}. An owner that no longer has the changes gives the view. */
    CHANGES,
    VIEW
  }

  static Probe read(ObjectRequest request) {
    var in = new Decoder(request.body());
    return new Probe(
        NodeId.read(in), in.choice(Extra.values()), in.number(), in.flag() ? Stamp.read(in) : null);
  }

  ObjectRequest toRequest(Topic topic) {
    var body = new Encoder();
    relay.write(body);
    body.choice(wanted).number(have).flag(stamp != null);
    if (stamp != null) {
      stamp.write(body);
    }
    ObjectAddress object = topic.object();
    return new ObjectRequest(
        object, ObjectRequest.PROBE, topic.feed(), body.toBytes(), null, false);
  }

  /**
   * The feed's stamp and version, and what brings the relay to them. The view exists at that
   * version.
   *
   * @param pauseNanos if there is a view, how long the relay is to wait before it fetches another
   * @param changes those after the relay's version
   * @param view the whole view, encoded
   * @param decodedBytes the memory that the view takes once it is decoded
   * @param behindNanos A3: a read that had come less than this long before would still be waiting
   *     for a timer. It comes last, so nodes of link versions below 11 ignore it and leave it out.
   */
  record Answer(
      Stamp stamp,
      long version,
      long pauseNanos,
      @Nullable Push changes,
      byte @Nullable [] view,
      long decodedBytes,
      long behindNanos) {
    static final int STATUS = 200;

    static Answer read(Response response) {
      var in = new Decoder(response.body());
      return new Answer(
          Stamp.read(in),
          in.number(),
          in.number(),
          in.flag() ? Push.read(in.bytes()) : null,
          in.flag() ? in.bytes() : null,
          in.number(),
          in.hasMore() ? in.number() : 0);
    }

    Response toResponse() {
      var out = stamp.write(new Encoder()).number(version);
      out.number(pauseNanos).flag(changes != null);
      if (changes != null) {
        out.bytes(changes.toBytes());
      }
      out.flag(view != null);
      if (view != null) {
        out.bytes(view);
      }
      return new Response(STATUS, out.number(decodedBytes).number(behindNanos).toBytes());
    }
  }
}
