package dev.holdfast.server.link;

import dev.holdfast.replication.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/** Cuts a stream into {@link Packet}s. After one malformed byte it yields nothing more. */
final class PacketDecoder extends ByteToMessageDecoder {
  /** All that a stranger can make this node buffer. */
  private static final int HELLO_BYTES_MAX = 1024;

  private enum Expecting {
    PREAMBLE,
    HELLO,
    PACKETS,
    NOTHING
  }

  private Expecting expecting = Expecting.PREAMBLE;
  private int version;

  /** The newest link version that both ends speak, or 0 until the peer has named its own. */
  int version() {
    return version;
  }

  /** Whether a packet has begun to arrive, and not yet ended. */
  boolean isWithinPacket() {
    return actualReadableBytes() > 0;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    try {
      switch (expecting) {
        case PREAMBLE -> {
          if (in.isReadable(Packet.PREAMBLE_BYTES)) {
            version = Packet.readPreamble(in);
            expecting = Expecting.HELLO;
          }
        }
        case HELLO, PACKETS -> {
          Packet packet =
              Packet.read(
                  in, expecting == Expecting.HELLO ? HELLO_BYTES_MAX : Packet.BODY_BYTES_MAX);
          if (packet != null) {
            expecting = Expecting.PACKETS;
            out.add(packet);
          }
        }
        case NOTHING -> in.skipBytes(in.readableBytes());
      }
    } catch (MalformedException malformed) {
      expecting = Expecting.NOTHING;
      in.skipBytes(in.readableBytes());
      throw malformed;
    }
  }
}
