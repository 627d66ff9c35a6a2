package dev.holdfast.faults.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event.Payment;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A payment provider that reports each call that it gets, and answers as its policy says. */
public final class Provider implements AutoCloseable {
  /** Decides the answer to a call. */
  @FunctionalInterface
  public interface Policy {
    Verdict decide(String path, String body);
  }

  /** An answer, and how long it takes. {@link Answer#SILENCE} closes the connection instead. */
  public record Verdict(int status, String body, long delayMillis) {
    public static final Verdict FAILURE = new Verdict(500, "{}", 0);

    /** As a status: a 200 whose response has its whole body, and then never ends. */
    public static final int UNENDING = -200;

    /** Returns the 200 that suits the path: a refund cannot be declined. */
    public static Verdict of(String path, boolean approved, long delayMillis) {
      String word = path.endsWith("/refunds") ? "refunded" : approved ? "approved" : "declined";
      return new Verdict(200, "{\"status\":\"" + word + "\"}", delayMillis);
    }
  }

  private final URI address;
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private volatile Policy policy = (path, _) -> Verdict.of(path, true, 0);
  private volatile BiConsumer<Payment, HttpHeaders> listener = (_, _) -> {};

  /** Starts to listen, with HTTP/2 if the scheme is {@code h2c} and otherwise HTTP/1.1. */
  public Provider(URI address) {
    this.address = address;
    open();
  }

  public URI address() {
    return address;
  }

  public Policy policy() {
    return policy;
  }

  public void setPolicy(Policy policy) {
    this.policy = policy;
  }

  public void setListener(Consumer<Payment> listener) {
    setListenerWithHeaders((payment, _) -> listener.accept(payment));
  }

  public void setListenerWithHeaders(BiConsumer<Payment, HttpHeaders> listener) {
    this.listener = listener;
  }

  /** Listens again after {@link #close}. */
  public void open() {
    Consumer<Channel> setUp =
        address.getScheme().equals("h2c") ? this::speakHttp2 : this::speakHttp1;
    channels.add(
        new ServerBootstrap()
            .group(Loops.GROUP)
            .channel(NioServerSocketChannel.class)
            .childHandler(initializer(setUp.andThen(channels::add)))
            .bind(address.getHost(), address.getPort())
            .syncUninterruptibly()
            .channel());
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly();
  }

  private void speakHttp1(Channel channel) {
    channel.pipeline().addLast(new HttpServerCodec(), aggregator(), new Teller());
  }

  private void speakHttp2(Channel channel) {
    Consumer<Channel> setUpStream =
        stream ->
            stream
                .pipeline()
                .addLast(new Http2StreamFrameToHttpObjectCodec(true), aggregator(), new Teller());
    channel
        .pipeline()
        .addLast(
            Http2FrameCodecBuilder.forServer().build(),
            new Http2MultiplexHandler(initializer(setUpStream)),
            new Teller());
  }

  private static HttpObjectAggregator aggregator() {
    return new HttpObjectAggregator(Loops.MESSAGE_BYTES_MAX);
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }

  private final class Teller extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      if (request.decoderResult().isFailure()) {
        context.close();
        return;
      }
      long now = Time.now();
      String body = request.content().toString(UTF_8);
      Verdict verdict = policy.decide(request.uri(), body);
      listener.accept(
          new Payment(
              now,
              now + verdict.delayMillis() * 1000,
              request.uri(),
              request.headers().get("Idempotency-Key", ""),
              body,
              verdict.status(),
              verdict.body()),
          request.headers());
      context
          .executor()
          .schedule(() -> answer(context, verdict), verdict.delayMillis(), TimeUnit.MILLISECONDS);
    }

    private static void answer(ChannelHandlerContext context, Verdict verdict) {
      if (verdict.status() == Answer.SILENCE) {
        context.close();
        return;
      }
      if (verdict.status() == Verdict.UNENDING) {
        var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        head.headers().set("Transfer-Encoding", "chunked");
        context.write(head);
        context.writeAndFlush(new DefaultHttpContent(Unpooled.copiedBuffer(verdict.body(), UTF_8)));
        return;
      }
      var response =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1,
              HttpResponseStatus.valueOf(verdict.status()),
              Unpooled.copiedBuffer(verdict.body(), UTF_8));
      response.headers().set("Content-Type", "application/json");
      response.headers().set("Content-Length", response.content().readableBytes());
      context.writeAndFlush(response);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
