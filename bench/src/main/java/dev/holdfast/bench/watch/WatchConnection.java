package dev.holdfast.bench.watch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.bench.wire.Fatal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** One WebSocket connection of one watcher. */
final class WatchConnection extends SimpleChannelInboundHandler<ByteBuf>
    implements FrameReader.Listener {
  /** The key is there to defeat caches, of which there are none here; the server must hash it. */
  private static final String KEY = "aG9sZGZhc3QgYmVuY2ghIQ==";

  static final String ACCEPT = "DQJjbTpYcA1MAJ4KzMduDtNnawA=";
  private static final int HANDSHAKE_BYTES_MAX = 4096;

  private final Watcher watcher;
  private final String request;
  private final FrameReader frames;
  private @Nullable StringBuilder handshake = new StringBuilder();
  private @Nullable Channel channel;

  WatchConnection(Watcher watcher, URI node, String show, int keptBytesMax) {
    this.watcher = watcher;
    this.frames = new FrameReader(this, keptBytesMax);
    this.request =
        "GET /shows/"
            + show
            + "/watch HTTP/1.1\r\nHost: "
            + node.getRawAuthority()
            + "\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13"
            + "\r\nSec-WebSocket-Key: "
            + KEY
            + "\r\n\r\n";
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    context.writeAndFlush(Unpooled.copiedBuffer(request, US_ASCII));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    while (handshake != null && in.isReadable()) {
      int length = handshake.append((char) in.readByte()).length();
      if (length > HANDSHAKE_BYTES_MAX || handshake.indexOf("\r\n\r\n", length - 4) >= 0) {
        endHandshake(handshake.toString());
        handshake = null;
      }
    }
    if (!context.channel().isActive()) return;
    watcher.received(in.readableBytes());
    frames.read(in);
  }

  private void endHandshake(String response) {
    if (response.startsWith("HTTP/1.1 429") || response.startsWith("HTTP/1.1 503")) {
      closed();
    } else if (!response.startsWith("HTTP/1.1 101") || !response.contains(ACCEPT)) {
      throw new FeedException("the upgrade was answered " + response);
    }
  }

  @Override
  public void message(byte[] start, int length) {
    watcher.message(start, length);
  }

  @Override
  public void ping(byte[] payload) {
    if (channel == null) return;
    // A final pong, masked with zeros.
    var pong =
        channel.alloc().ioBuffer().writeByte(0x8A).writeByte(0x80 | payload.length).writeInt(0);
    channel.writeAndFlush(pong.writeBytes(payload));
  }

  @Override
  public void closed() {
    if (channel != null) channel.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof FeedException) watcher.wrong(String.valueOf(cause.getMessage()));
    else if (!(cause instanceof IOException)) Fatal.exit(cause);
    context.close();
  }
}
