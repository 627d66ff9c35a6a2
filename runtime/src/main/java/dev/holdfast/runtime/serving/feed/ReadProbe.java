package dev.holdfast.runtime.serving.feed;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import org.jspecify.annotations.Nullable;

/**
 * A node asks what brings its copy of a view to the present, for the reads that wait there. Like a
 * {@link Probe} it is a read of the object (G2, G3), but it subscribes to nothing. To an owner that
 * does not know it, it is a probe for a feed that no object can have, and gets 404.
 *
 * @param build the fingerprint of the node's code and settings
 * @param roomBytes how much memory a whole view may take, if the answer needs one
 * @param stamp that of the node's copy, if it has one
 * @param have the copy's version
 */
record ReadProbe(long build, long roomBytes, @Nullable Stamp stamp, long have) {
  /** It follows the feed's name in the request's target. */
  static final String SUFFIX = "#read";

  static ReadProbe read(ObjectRequest request) {
    var in = new Decoder(request.body());
    return new ReadProbe(in.number(), in.number(), in.flag() ? Stamp.read(in) : null, in.number());
  }

  ObjectRequest toRequest(Topic topic) {
    var body = new Encoder().number(build).number(roomBytes).flag(stamp != null);
    if (stamp != null) {
      stamp.write(body);
    }
    byte[] bytes = body.number(have).toBytes();
    return new ObjectRequest(
        topic.object(), ObjectRequest.PROBE, topic.feed() + SUFFIX, bytes, null, false);
  }

  /** What an answer brings. */
  enum Content {
    /** All changes after the copy's version, each with its length. */
    CHANGES,
    VIEW,
    /** The copy is of no use, and no view replaces it. */
    NOTHING
  }

  /**
   * The feed as the probe's turn found it.
   *
   * @param behindNanos as in {@link Probe.Answer}
   * @param weightBytes the memory that a view takes once it is decoded
   * @param pauseNanos how long the node is to wait before it takes another view
   */
  record Answer(
      Stamp stamp,
      long version,
      long behindNanos,
      Content content,
      byte[] bytes,
      long weightBytes,
      long pauseNanos) {
    static final int STATUS = 200;

    static Answer read(Response response) {
      var in = new Decoder(response.body());
      return new Answer(
          Stamp.read(in),
          in.number(),
          in.number(),
          in.choice(Content.values()),
          in.bytes(),
          in.number(),
          in.number());
    }

    Response toResponse() {
      var out = stamp.write(new Encoder(bytes.length + 128)).number(version).number(behindNanos);
      out.choice(content).bytes(bytes).number(weightBytes).number(pauseNanos);
      return new Response(STATUS, out.toBytes());
    }
  }
}
