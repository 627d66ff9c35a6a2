package dev.holdfast.faults.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.net.URI;
import java.util.function.Consumer;

/** One WebSocket connection, usually to a show's seat map. */
public final class Watcher implements AutoCloseable {
  private final Channel channel;

  /** Starts to connect to a client's node. The listener is given each message, on an I/O thread. */
  public Watcher(Client of, String show, Consumer<byte[]> listener) {
    this(of, listener, "/shows/" + show + "/watch");
  }

  /** The same, for any path. */
  public static Watcher at(Client of, String path, Consumer<byte[]> listener) {
    return new Watcher(of, listener, path);
  }

  private Watcher(Client of, Consumer<byte[]> listener, String path) {
    URI node = of.address();
    var config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri("ws://" + node.getAuthority() + path)
            .customHeaders(of.trust().headers())
            .maxFramePayloadLength(Loops.MESSAGE_BYTES_MAX)
            .handshakeTimeoutMillis(Client.PATIENCE.toMillis())
            .build();
    ChannelFuture connecting =
        Loops.client()
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    of.trust().protect(channel, node);
                    channel
                        .pipeline()
                        .addLast(
                            new HttpClientCodec(),
                            new HttpObjectAggregator(Loops.MESSAGE_BYTES_MAX),
                            new WebSocketClientProtocolHandler(config),
                            new WebSocketFrameAggregator(Loops.MESSAGE_BYTES_MAX),
                            new Reader(listener));
                  }
                })
            .connect(node.getHost(), node.getPort());
    channel = connecting.channel();
  }

  /** Returns whether the connection is still being made, or is up. */
  public boolean isOpen() {
    return channel.isOpen();
  }

  /** Sends a ping, to which a machine that has lost its power answers by ending the connection. */
  public void ping() {
    channel.writeAndFlush(new PingWebSocketFrame());
  }

  /** Sends a message. The handshake must be over. */
  public void send(String text) {
    channel.writeAndFlush(new TextWebSocketFrame(text));
  }

  /** Stops or resumes reading, to play a slow browser. */
  public void setReading(boolean reading) {
    channel.config().setAutoRead(reading);
  }

  /** Closes the connection. The listener hears nothing once this returns. */
  @Override
  public void close() {
    channel.close().awaitUninterruptibly();
  }

  private static final class Reader extends SimpleChannelInboundHandler<WebSocketFrame> {
    private final Consumer<byte[]> listener;

    Reader(Consumer<byte[]> listener) {
      this.listener = listener;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
      listener.accept(ByteBufUtil.getBytes(frame.content()));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
