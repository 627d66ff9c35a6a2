package dev.holdfast.server.call;

import static io.netty.handler.ssl.ApplicationProtocolNames.HTTP_1_1;
import static io.netty.handler.ssl.ApplicationProtocolNames.HTTP_2;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.holdfast.api.Destination;
import dev.holdfast.server.loop.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2SettingsFrame;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2PingFrame;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLException;
import org.assertj.core.api.ThrowingConsumer;

/**
 * A real server. It answers with what it was sent, except that it holds {@code /held} until told,
 * hangs up on {@code /drop}, refuses {@code /busy} and {@code /page}, and answers {@code /size}
 * with that many bytes. It holds {@code /empty-parts} too, and begins its body with empty parts. It
 * stops half way through a body for {@code /begun}, and then hangs up for {@code /cut}. For {@code
 * /break}, it ends a whole HTTP/2 connection.
 */
final class Provider implements AutoCloseable {
  static final String HOST = "pay.test";
  static final int STREAMS_MAX = 100;

  final AtomicInteger accepted = new AtomicInteger();
  final AtomicInteger pings = new AtomicInteger();
  final Queue<Runnable> held = new ConcurrentLinkedQueue<>();

  /** As a load balancer at its limit does, it closes each new connection at once. */
  volatile boolean full;

  /** It serves no connections beyond so many, and closes each after {@link #denialMillis}. */
  volatile int connectionsMax = Integer.MAX_VALUE;

  volatile long denialMillis;

  /** How long it stands still for each new connection, and so draws its handshake out. */
  volatile long handshakeMillis;

  /** For each new connection. */
  volatile int streamsMax = STREAMS_MAX;

  private final EventLoopGroup group = Transport.group("provider", 1);
  private final ChannelGroup connections = new DefaultChannelGroup(group.next());
  private final Wire wire;
  private final SslContext tls;
  private final Channel listener;

  enum Wire {
    HTTP_1("http", false),
    HTTP_2("h2c", true),
    HTTP_1_TLS("https", false),
    HTTP_2_TLS("https", true);

    final String scheme;
    final boolean multiplexed;

    Wire(String scheme, boolean multiplexed) {
      this.scheme = scheme;
      this.multiplexed = multiplexed;
    }
  }

  Provider(Wire wire, Certificate certificate) throws SSLException {
    this.wire = wire;
    var offer =
        new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            SelectorFailureBehavior.NO_ADVERTISE,
            SelectedListenerFailureBehavior.ACCEPT,
            wire.multiplexed ? HTTP_2 : HTTP_1_1);
    tls = SslContextBuilder.forServer(certificate.keys()).applicationProtocolConfig(offer).build();
    listener =
        new ServerBootstrap()
            .group(group)
            .channel(Transport.server())
            .childHandler(initializer(this::accept))
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
  }

  Destination destination() {
    return destination(HOST);
  }

  Destination destination(String host) {
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    return Destination.at(host, URI.create("%s://%s:%d/v1/".formatted(wire.scheme, host, port)));
  }

  void release() {
    for (Runnable answer = held.poll(); answer != null; answer = held.poll()) {
      answer.run();
    }
  }

  void stopListening() {
    listener.close().syncUninterruptibly();
  }

  /** Closes its connections; with HTTP/2, by a GOAWAY that lets calls under way finish. */
  void hangUp() {
    connections.close();
  }

  /** Allows no further stream on the HTTP/2 connections that are open, and leaves them open. */
  void allowNoStreams() {
    var none = new DefaultHttp2SettingsFrame(new Http2Settings().maxConcurrentStreams(0));
    connections.writeAndFlush(none).awaitUninterruptibly();
  }

  /** Its open connections answer nothing more, not even a ping. */
  void stopReading() {
    group
        .submit(() -> connections.forEach(it -> it.config().setAutoRead(false)))
        .syncUninterruptibly();
  }

  int connected() {
    return connections.size();
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  private void accept(Channel channel) throws InterruptedException {
    accepted.incrementAndGet();
    if (full) {
      channel.close();
      return;
    } else if (connected() >= connectionsMax) {
      channel.eventLoop().schedule(() -> channel.close(), denialMillis, MILLISECONDS);
      return;
    }
    connections.add(channel);
    Thread.sleep(handshakeMillis);
    if (wire.scheme.equals("https")) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    if (wire.multiplexed) {
      var codec =
          Http2FrameCodecBuilder.forServer()
              .initialSettings(new Http2Settings().maxConcurrentStreams(streamsMax))
              .gracefulShutdownTimeoutMillis(60_000)
              .build();
      var streams =
          initializer(stream -> serve(stream, new Http2StreamFrameToHttpObjectCodec(true)));
      channel.pipeline().addLast(codec, new Http2MultiplexHandler(streams), new Handler());
    } else {
      serve(channel, new HttpServerCodec());
    }
  }

  private void serve(Channel channel, ChannelHandler codec) {
    channel.pipeline().addLast(codec, new HttpObjectAggregator(8 << 20), new Handler());
  }

  private static ChannelHandler initializer(ThrowingConsumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }

  private final class Handler extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
      if (message instanceof Http2PingFrame) {
        pings.incrementAndGet();
      }
      super.channelRead(context, message);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request)
        throws IOException {
      String body = request.content().toString(UTF_8);
      String key = request.headers().get("Idempotency-Key");
      String echo = String.join(" ", request.method().name(), request.uri(), key, body);
      switch (request.uri()) {
        case "/v1/held" -> held.add(() -> answer(context, 200, echo));
        case "/v1/empty-parts" -> held.add(() -> answerAfterEmptyParts(context));
        case "/v1/trace" ->
            answer(
                context,
                200,
                request.headers().get("traceparent") + " " + request.headers().get("tracestate"));
        case "/v1/headers" ->
            answer(
                context,
                200,
                Stream.of("Authorization", "Content-Type", "X-Tag")
                    .map(request.headers()::getAll)
                    .toList()
                    .toString());
        case "/v1/agent" -> answer(context, 200, request.headers().getAll("User-Agent").toString());
        case "/v1/drop" -> context.close();
        case String uri when uri.startsWith("/v1/break") ->
            context.channel().parent().pipeline().firstContext().close();
        case "/v1/begun/200" -> begin(context, 200);
        case "/v1/begun/503" -> begin(context, 503);
        case "/v1/cut/200" -> begin(context, 200).addListener(_ -> context.close());
        case "/v1/cut/503" -> begin(context, 503).addListener(_ -> context.close());
        case "/v1/accepted" -> answer(context, 200, request.headers().get("Accept-Encoding", "*"));
        case "/v1/gzip" -> compress(context, "gzip", Integer.parseInt(body));
        case "/v1/deflate" -> compress(context, "deflate", Integer.parseInt(body));
        case "/v1/busy" -> answer(context, 503, "later");
        case "/v1/page" -> answer(context, 503, "x".repeat(60_000));
        case "/v1/size" -> answer(context, 200, "x".repeat(Integer.parseInt(body)));
        default -> answer(context, 200, echo);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private static void answerAfterEmptyParts(ChannelHandlerContext context) {
      context.writeAndFlush(new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
      // Netty's codec would leave empty DATA frames out, so they are written past it.
      var stream = (Http2StreamChannel) context.channel();
      for (int i = 0; i < 10; i++) {
        var frame = Unpooled.buffer().writeZero(5).writeInt(stream.stream().id());
        stream.parent().pipeline().context(Http2FrameCodec.class).writeAndFlush(frame);
      }
      context.writeAndFlush(new DefaultLastHttpContent(Unpooled.copiedBuffer("at last", UTF_8)));
    }

    private static ChannelFuture begin(ChannelHandlerContext context, int status) {
      var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
      HttpUtil.setContentLength(head, 100);
      context.write(head);
      return context.writeAndFlush(new DefaultHttpContent(Unpooled.copiedBuffer("{", UTF_8)));
    }

    private static void compress(ChannelHandlerContext context, String coding, int bytes)
        throws IOException {
      var packed = new ByteArrayOutputStream();
      try (var out =
          coding.equals("gzip") ? new GZIPOutputStream(packed) : new DeflaterOutputStream(packed)) {
        out.write("x".repeat(bytes).getBytes(UTF_8));
      }
      var response =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1,
              HttpResponseStatus.OK,
              Unpooled.wrappedBuffer(packed.toByteArray()));
      response.headers().set("Content-Encoding", coding);
      HttpUtil.setContentLength(response, packed.size());
      context.writeAndFlush(response);
    }

    private static void answer(ChannelHandlerContext context, int status, String text) {
      var body = Unpooled.copiedBuffer(text, UTF_8);
      var response =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), body);
      HttpUtil.setContentLength(response, body.readableBytes());
      response.headers().set("Retry-After", "7");
      context.writeAndFlush(response);
    }
  }
}
