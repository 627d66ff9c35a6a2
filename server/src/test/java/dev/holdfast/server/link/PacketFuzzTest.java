package dev.holdfast.server.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network.Lane;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.server.Mutations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class PacketFuzzTest {
  private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false);
  private static final Hello HELLO =
      new Hello("cluster", new Peer(new NodeId("a"), -5, 3), new NodeId("b"), Lane.LIVE, "jar");
  private static final List<Packet> PACKETS =
      List.of(
          new Packet(Packet.Kind.HELLO, List.of(HELLO.encode())),
          new Packet(Packet.Kind.FRAMES, List.of("one".getBytes(UTF_8), "two".getBytes(UTF_8))),
          new Packet(Packet.Kind.FRAMES, List.of()),
          new Packet(Packet.Kind.FRAMES, List.of(new byte[300])),
          new Packet(Packet.Kind.GOODBYE, List.of()));

  @Test
  void anIntactStreamYieldsItsPacketsHoweverItIsCut() {
    for (int seed = 0; seed < 200; seed++) {
      assertThat(decode(stream(), new Random(seed))).isEqualTo(describe(PACKETS));
    }
  }

  @Test
  void aDamagedStreamNeverYieldsAPacketThatWasNotSent() {
    List<String> sent = describe(PACKETS);
    byte[] intact = stream();
    int cutShort = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      var random = new Random(seed);
      List<String> got = decode(Mutations.of(intact, random), random);
      assertThat(got).as("seed %d", seed).isSubsetOf(sent);
      cutShort += got.size() < sent.size() ? 1 : 0;
    }
    assertThat(cutShort).isGreaterThan(19_000);
  }

  @Test
  void aDamagedBodyUnderAGoodChecksumIsMalformedAtWorst() {
    byte[] packet = bytesOf(PACKETS.get(1).encode(HEAP));
    byte[] body = Arrays.copyOfRange(packet, 13, packet.length);
    for (int seed = 0; seed < 20_000; seed++) {
      var random = new Random(seed);
      byte[] damaged = Mutations.of(body, random);
      ByteBuf forged = header(damaged.length, crc(damaged)).writeBytes(damaged);
      tolerateMalformed(() -> Packet.read(forged, 1024));
      tolerateMalformed(() -> Hello.decode(Mutations.of(HELLO.encode(), random)));
    }
  }

  @Test
  void aStrangerCannotAnnounceALargePacket() {
    var channel = new EmbeddedChannel(new PacketDecoder());
    channel.writeInbound(Packet.preamble(HEAP));

    assertThatThrownBy(() -> channel.writeInbound(header(1 << 20, 0)))
        .hasCauseInstanceOf(MalformedException.class);
  }

  private static void tolerateMalformed(Runnable decoding) {
    try {
      decoding.run();
    } catch (MalformedException expected) {
      // Anything else fails the test, as it would halt a node.
    }
  }

  private static ByteBuf header(int length, int bodyChecksum) {
    ByteBuf header = Unpooled.buffer().writeByte(1).writeInt(length).writeInt(bodyChecksum);
    return header.writeInt(crc(ByteBufUtil.getBytes(header)));
  }

  private static int crc(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  private static byte[] stream() {
    ByteBuf all = Unpooled.buffer().writeBytes(bytesOf(Packet.preamble(HEAP)));
    PACKETS.forEach(packet -> all.writeBytes(bytesOf(packet.encode(HEAP))));
    return bytesOf(all);
  }

  private static byte[] bytesOf(ByteBuf buffer) {
    byte[] bytes = ByteBufUtil.getBytes(buffer);
    buffer.release();
    return bytes;
  }

  private static List<String> decode(byte[] stream, Random random) {
    var channel = new EmbeddedChannel(new PacketDecoder());
    for (int at = 0; at < stream.length; ) {
      int size = 1 + random.nextInt(stream.length - at);
      try {
        channel.writeInbound(Unpooled.wrappedBuffer(stream, at, size));
      } catch (DecoderException rejected) {
        assertThat(rejected).hasCauseInstanceOf(MalformedException.class);
      }
      at += size;
    }
    var packets = new ArrayList<Packet>();
    channel.inboundMessages().forEach(message -> packets.add((Packet) message));
    channel.finishAndReleaseAll();
    return describe(packets);
  }

  private static List<String> describe(List<Packet> packets) {
    return packets.stream()
        .map(p -> p.kind() + " " + p.frames().stream().map(Arrays::toString).toList())
        .toList();
  }
}
