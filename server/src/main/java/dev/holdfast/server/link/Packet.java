package dev.holdfast.server.link;

import dev.holdfast.host.release.Build;
import dev.holdfast.host.release.Versions;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The unit on the wire: one burst's frames under one checksum.
 *
 * <pre>
 * stream:  magic (4)  oldest version (2)  newest version (2)  packet ...
 * packet:  kind (1)  body's length (4)  body's CRC32C (4)  CRC32C of those nine bytes (4)  body
 * body:    { frame's length (4)  frame } ...
 * </pre>
 *
 * The header has a checksum of its own because a damaged length would otherwise leave the reader
 * waiting for megabytes that never come.
 */
record Packet(Kind kind, List<byte[]> frames) {
  static final int MAGIC = 0x48_46_4C_4B; // "HFLK"

  /** A packet takes no more frames once it is this large. */
  static final int FULL_BYTES = 256 << 10;

  static final int BODY_BYTES_MAX = FULL_BYTES + Integer.BYTES + Network.FRAME_BYTES_MAX;
  static final int PREAMBLE_BYTES = 8;

  private static final int CHECKED_HEADER_BYTES = 9;
  private static final int HEADER_BYTES = CHECKED_HEADER_BYTES + Integer.BYTES;
  private static final Kind[] KINDS = Kind.values();

  enum Kind {
    /** Its one frame is a {@link Hello}. */
    HELLO,
    /** With no frames, it only shows that the connection works. */
    FRAMES,
    /** The sender will send no more, and nothing is wrong. */
    GOODBYE,
    /** What the sender's disk remembers of {@link Jars}: the history, and then each of its jars. */
    HISTORY,
    /** In place of a handshake: asks for a piece of a deployed jar, or is it ({@link JarLoans}). */
    JAR
  }

  static ByteBuf preamble(ByteBufAllocator allocator) {
    Versions own = Build.CURRENT.links();
    return allocator
        .ioBuffer(PREAMBLE_BYTES)
        .writeInt(MAGIC)
        .writeShort(own.oldest())
        .writeShort(own.newest());
  }

  /** Returns the newest version that both ends speak, which the other end works out too. */
  static int readPreamble(ByteBuf in) {
    if (in.readInt() != MAGIC) {
      throw new MalformedException("it does not speak Holdfast's link protocol");
    }
    int oldest = in.readShort();
    // The builds before the first release sent one version, and then a packet.
    var theirs =
        new Versions(oldest, Build.UNRELEASED.links().contains(oldest) ? oldest : in.readShort());
    Versions own = Build.CURRENT.links();
    return own.newestSharedWith(theirs)
        .orElseThrow(() ->
            new MalformedException(
                "it speaks link version %s, not %s, and such builds cannot share a cluster"
                    .formatted(theirs, own)));
  }

  /** Takes the next packet from {@code in}, or nothing if it has not all arrived. */
  static @Nullable Packet read(ByteBuf in, int bodyBytesMax) {
    if (in.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int start = in.readerIndex();
    if (in.getInt(start + CHECKED_HEADER_BYTES) != checksum(in, start, CHECKED_HEADER_BYTES)) {
      throw new MalformedException("a packet's header is damaged");
    }
    int kind = in.getUnsignedByte(start);
    int length = in.getInt(start + 1);
    if (kind >= KINDS.length || length < 0 || length > bodyBytesMax) {
      throw new MalformedException("unexpected packet: kind " + kind + ", " + length + " bytes");
    }
    if (in.readableBytes() - HEADER_BYTES < length) {
      return null;
    }
    if (in.getInt(start + 1 + Integer.BYTES) != checksum(in, start + HEADER_BYTES, length)) {
      throw new MalformedException("a packet's body is damaged");
    }
    return new Packet(KINDS[kind], readFrames(in.skipBytes(HEADER_BYTES).readSlice(length)));
  }

  ByteBuf encode(ByteBufAllocator allocator) {
    int length = 0;
    for (byte[] frame : frames) {
      length += Integer.BYTES + frame.length;
    }
    ByteBuf out = allocator.ioBuffer(HEADER_BYTES + length).writerIndex(HEADER_BYTES);
    for (byte[] frame : frames) {
      out.writeInt(frame.length).writeBytes(frame);
    }
    out.setByte(0, kind.ordinal()).setInt(1, length);
    out.setInt(1 + Integer.BYTES, checksum(out, HEADER_BYTES, length));
    return out.setInt(CHECKED_HEADER_BYTES, checksum(out, 0, CHECKED_HEADER_BYTES));
  }

  private static List<byte[]> readFrames(ByteBuf body) {
    var frames = new ArrayList<byte[]>();
    while (body.isReadable()) {
      int length = body.isReadable(Integer.BYTES) ? body.readInt() : 0;
      if (length <= 0 || length > Math.min(body.readableBytes(), Network.FRAME_BYTES_MAX)) {
        throw new MalformedException("a frame does not fit its packet");
      }
      byte[] frame = new byte[length];
      body.readBytes(frame);
      frames.add(frame);
    }
    return frames;
  }

  private static int checksum(ByteBuf buffer, int index, int length) {
    var crc = new CRC32C();
    crc.update(buffer.nioBuffer(index, length));
    return (int) crc.getValue();
  }
}
