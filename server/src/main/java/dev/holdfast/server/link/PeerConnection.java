package dev.holdfast.server.link;

import dev.holdfast.host.log.Halt;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network.Lane;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.server.link.Packet.Kind;
import dev.holdfast.server.loop.Tripwire;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection to a peer. Both ends send on it, whichever of them dialled. */
final class PeerConnection extends ChannelInboundHandlerAdapter implements Departures.Sender {
  private static final Logger log = LoggerFactory.getLogger(PeerConnection.class);

  /** The rest of a packet is still expected after this many ticks without a byte. */
  private static final int GAP_TICKS_MAX = 2;

  /**
   * A connection pings after sending nothing for this many ticks. In a fleet most links are nearly
   * idle, and with a ping at every tick those would be most of their packets.
   */
  private static final int PING_TICKS = 3;

  /** So much is worth a packet of its own, and must not use up the link's room by waiting. */
  private static final int LINGERING_BYTES_MAX = 8 << 10;

  final PacketDecoder decoder = new PacketDecoder();

  private final Links links;
  private final Histories histories;
  private final Departures departures;
  private final Channel channel;
  private final boolean dialled;
  private final List<byte[]> staged = new ArrayList<>();

  /** A history that is being saved, and what was read behind it before reading stopped. */
  private final List<Packet> held = new ArrayList<>();

  private Jars.History told = Jars.History.NONE;

  /** Known from the start to the end that dialled, and from the handshake to the other. */
  private @Nullable Link link;

  /** Known from the handshake. */
  private @Nullable Peer peer;

  private int stagedBytes;
  private long unsentBytes;
  private int stagedRuntimeBytes;
  private long unsentRuntimeBytes;
  private boolean awaitingFlush;
  private boolean leaving;
  private int quietTicks;
  private int silentTicks;
  private int unusedTicks;

  PeerConnection(
      Links links,
      Histories histories,
      Departures departures,
      Channel channel,
      @Nullable Link dialledFor) {
    this.histories = histories;
    this.departures = departures;
    this.links = links;
    this.channel = channel;
    this.link = dialledFor;
    this.dialled = dialledFor != null;
  }

  Peer peer() {
    return Objects.requireNonNull(peer);
  }

  boolean wasDialled() {
    return dialled;
  }

  boolean wasGreeted() {
    return peer != null;
  }

  /** What has been sent, but not yet taken by the kernel. */
  long backlogBytes() {
    return stagedBytes + unsentBytes;
  }

  /** The part of the backlog that is not replication's. */
  long runtimeBytes() {
    return stagedRuntimeBytes + unsentRuntimeBytes;
  }

  boolean isReceiving() {
    return silentTicks <= GAP_TICKS_MAX && decoder.isWithinPacket();
  }

  @SuppressWarnings("ReferenceEquality") // It is asked for every frame.
  void send(byte[] frame, boolean isAwaited) {
    Jars.History history = histories.saved();
    if (history != told) {
      told = history;
      write(Histories.packetOf(history));
    }
    unusedTicks = 0;
    staged.add(frame);
    stagedRuntimeBytes += Link.isReplication(frame) ? 0 : Integer.BYTES + frame.length;
    stagedBytes += Integer.BYTES + frame.length;
    if (stagedBytes >= Packet.FULL_BYTES) {
      writeStaged();
    }
    if (awaitingFlush) {
      return;
    }
    if (isAwaited || backlogBytes() >= LINGERING_BYTES_MAX) {
      awaitingFlush = true;
      departures.afterBurst(this);
    } else {
      departures.lingering(this);
    }
  }

  @Override
  public void flush() {
    awaitingFlush = false;
    writeStaged();
    channel.flush();
  }

  void tick(LinkTimings timings) {
    if (++silentTicks > timings.silentTicks()) {
      drop();
    } else if (peer != null && !leaving) {
      if (++unusedTicks > timings.unusedTicks()) {
        leave();
      } else if (++quietTicks >= PING_TICKS) {
        write(new Packet(Kind.FRAMES, List.of()));
        channel.flush();
      }
    }
  }

  /** Closes with a reset, so that the kernel does not go on sending stale frames to nobody. */
  void drop() {
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (link != null) {
      greet(link);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    take((Packet) message);
  }

  /** Goes on from a history that this node had yet to save. */
  void resume() {
    List<Packet> packets = List.copyOf(held);
    held.clear();
    try {
      packets.forEach(this::take);
    } catch (RuntimeException e) {
      channel.pipeline().fireExceptionCaught(e);
    }
    if (held.isEmpty() && channel.isOpen()) {
      channel.config().setAutoRead(true);
    }
  }

  private void take(Packet packet) {
    if (!channel.isOpen()) {
      return;
    }
    if (!held.isEmpty()) {
      held.add(packet);
      return;
    }
    if (link == null && packet.kind() == Kind.JAR) {
      links.jarLoans().lend(packet, channel);
      return;
    }
    if ((peer == null) != (packet.kind() == Kind.HELLO)) {
      throw new MalformedException("a packet out of turn: " + packet.kind());
    }
    switch (packet.kind()) {
      case HELLO -> onHello(packet.frames());
      case FRAMES -> {
        for (byte[] frame : packet.frames()) {
          unusedTicks = 0;
          links.deliver(peer(), frame);
        }
      }
      case HISTORY -> {
        if (!histories.hasSaved(packet)) {
          held.add(packet);
          channel.config().setAutoRead(false);
          histories.save(packet, this);
        }
      }
      case JAR -> throw new MalformedException("a packet out of turn: " + packet.kind());
      case GOODBYE -> leave().addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // Any bytes count, since one large frame may take a while; but a handshake cannot be dripped.
    if (peer != null) {
      silentTicks = 0;
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    Throwable cause =
        thrown instanceof DecoderException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    switch (cause) {
      case MalformedException malformed ->
          links.rejected(channel.remoteAddress(), String.valueOf(malformed.getMessage()));
      // Its message is a dump of what was sent.
      case NotSslRecordException _ ->
          links.rejected(channel.remoteAddress(), "it does not speak TLS, so it may lack --tls");
      case SSLException refusal ->
          links.rejected(channel.remoteAddress(), "TLS failed: " + refusal.getMessage());
      case IOException broken -> log.debug("The connection {} broke", channel, broken);
      default -> Halt.because("an unexpected exception on the connection " + channel, cause);
    }
    drop();
  }

  /** The channel has closed, or could not be opened. */
  void onClosed() {
    if (link != null) {
      link.onClosed(this);
    }
  }

  private void onHello(List<byte[]> frames) {
    if (frames.size() != 1) {
      throw new MalformedException("a handshake of " + frames.size() + " frames");
    }
    Hello hello = Hello.decode(frames.getFirst());
    Link admitted = links.admit(hello, link);
    if (!links.remembersJarOf(hello)) {
      drop();
      return;
    }
    link = admitted;
    peer = hello.from();
    links.onGreeted(this);
    if (link.lane() == Lane.LIVE) {
      Tripwire.set(channel);
    }
    if (!dialled) {
      greet(link);
    }
    link.onOpened(this);
  }

  private void greet(Link to) {
    channel.write(Packet.preamble(channel.alloc()));
    write(new Packet(Kind.HELLO, List.of(links.helloTo(to).encode())));
    channel.flush();
  }

  /** Stops sending but goes on reading, so that closing an unused connection loses no frame. */
  private ChannelFuture leave() {
    if (leaving) {
      return channel.newSucceededFuture();
    }
    leaving = true;
    Objects.requireNonNull(link).onLeaving(this);
    writeStaged();
    ChannelFuture said = write(new Packet(Kind.GOODBYE, List.of()));
    channel.flush();
    return said;
  }

  private void writeStaged() {
    if (!staged.isEmpty()) {
      int ofRuntime = stagedRuntimeBytes;
      stagedRuntimeBytes = 0;
      unsentRuntimeBytes += ofRuntime;
      write(new Packet(Kind.FRAMES, staged)).addListener(_ -> unsentRuntimeBytes -= ofRuntime);
      staged.clear();
      stagedBytes = 0;
    }
  }

  private ChannelFuture write(Packet packet) {
    ByteBuf bytes = packet.encode(channel.alloc());
    int size = bytes.readableBytes();
    unsentBytes += size;
    quietTicks = 0;
    return channel.write(bytes).addListener(_ -> unsentBytes -= size);
  }
}
