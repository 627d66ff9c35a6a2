package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;

/** A frame of {@link Detours}. */
sealed interface DetourFrame {
  /** Leaves room in a frame for a node's name and run. */
  int CONTENT_BYTES_MAX = Network.FRAME_BYTES_MAX - 1024;

  /** Tries a way. The time is by the clock of the node that asks, and the answer repeats it. */
  record Ping(long sentAtNanos, boolean answer) implements DetourFrame {}

  /** The first hop: please pass this frame on. */
  record Onward(NodeId to, byte[] content) implements DetourFrame {}

  /** The second hop. */
  record Passed(Peer origin, byte[] content) implements DetourFrame {}

  static DetourFrame read(byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    DetourFrame detourFrame =
        switch (in.tag()) {
          case 0 -> new Ping(in.number(), in.flag());
          case 1 -> new Onward(NodeId.read(in), readContent(in));
          case 2 -> new Passed(Peer.read(in), readContent(in));
          default -> throw new MalformedException("unknown kind of detour frame");
        };
    in.expectEnd();
    return detourFrame;
  }

  default byte[] toFrame() {
    var out = new Encoder().tag(Detours.PROTOCOL);
    switch (this) {
      case Ping ping -> out.tag(0).number(ping.sentAtNanos).flag(ping.answer);
      case Onward onward -> {
        onward.to.write(out.tag(1));
        out.bytes(onward.content);
      }
      case Passed passed -> {
        passed.origin.write(out.tag(2));
        out.bytes(passed.content);
      }
    }
    return out.toBytes();
  }

  private static byte[] readContent(Decoder in) {
    byte[] content = in.bytes();
    if (content.length == 0 || content.length > CONTENT_BYTES_MAX) {
      throw new MalformedException("a detour frame is empty or too large");
    }
    return content;
  }
}
