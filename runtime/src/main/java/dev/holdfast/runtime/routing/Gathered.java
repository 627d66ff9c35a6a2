package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;

/**
 * A frame of {@link Gathering}: a forwarder's frame on its way through a gatherer. One that comes
 * from the crowded node may be empty, and is then only an invitation to use that gatherer.
 */
sealed interface Gathered {
  /** The first hop: please pass this frame on. */
  record Onward(NodeId to, boolean fromCrowded, byte[] content) implements Gathered {}

  /** The second hop. */
  record Passed(Peer origin, boolean fromCrowded, byte[] content) implements Gathered {}

  static Gathered read(byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    Gathered gathered =
        switch (in.tag()) {
          case 0 -> new Onward(NodeId.read(in), in.flag(), readContent(in));
          case 1 -> new Passed(Peer.read(in), in.flag(), readContent(in));
          default -> throw new MalformedException("unknown kind of gathered frame");
        };
    in.expectEnd();
    return gathered;
  }

  byte[] content();

  default byte[] toFrame() {
    var out = new Encoder(64 + content().length).tag(Forwarder.GATHERED_PROTOCOL);
    switch (this) {
      case Onward onward -> {
        onward.to.write(out.tag(0));
        out.flag(onward.fromCrowded);
      }
      case Passed passed -> {
        passed.origin.write(out.tag(1));
        out.flag(passed.fromCrowded);
      }
    }
    return out.bytes(content()).toBytes();
  }

  private static byte[] readContent(Decoder in) {
    byte[] content = in.bytes();
    if (content.length > DetourFrame.CONTENT_BYTES_MAX
        || (content.length > 0 && content[0] != Forwarder.PROTOCOL)) {
      throw new MalformedException("only a forwarder's frames are gathered");
    }
    return content;
  }
}
