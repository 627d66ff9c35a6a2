package dev.holdfast.server.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Destination;
import dev.holdfast.api.Rehearsal;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.loop.Transport;
import dev.holdfast.server.process.SocketBudget;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Plays the application's outside services, on loopback, in the protocols of the real ones. It
 * closes any connection whose call lacks the rehearsal's {@link Password}.
 */
public final class StubService implements AutoCloseable {
  /** Some calls outlast an apply, and so reach the store. */
  private static final long DELAY_NANOS_MAX = Duration.ofMillis(120).toNanos();

  /** One attempt in so many gets a 500, so that calls are retried as well. */
  private static final int FAIL_ONE_IN = 50;

  /** One in so many is answered too late, so that attempts time out as well. */
  private static final int LATE_ONE_IN = 500;

  /** One answer in so many ends its HTTP/1.1 connection, since a rush dials thousands. */
  private static final int CLOSE_ONE_IN = 8;

  private static final Duration TIMEOUT_MAX = Duration.ofMillis(500);

  private static final int BODY_BYTES_MAX = 1 << 20;

  /** Over HTTP/1.1 each call under way takes two of the process's descriptors. */
  private static final int HTTP1_CALLS_MAX = 512;

  /** One connection for each throw-away node, and one that is closing. */
  private static final int CONNECTIONS_PER_CALL = 4;

  /** For each service. */
  private static final int CONNECTIONS_MAX = CONNECTIONS_PER_CALL * HTTP1_CALLS_MAX;

  private final Rehearsal script;
  private final Password password;
  private final SocketBudget allSockets;
  private final Loop loop = new Loop("understudy");

  /** Takes a call, and later hands its answer to {@code reply}. */
  interface Role {
    void play(String path, String body, Consumer<Rehearsal.Response> reply);
  }

  /** The connections to all the services count against {@code allSockets}. */
  public StubService(Rehearsal script, Password password, SocketBudget allSockets) {
    this.allSockets = allSockets;
    this.password = password;
    this.script = script;
  }

  /** Returns a destination like {@code real}, but for its URL, which leads here and has no TLS. */
  public Destination replace(Destination real) {
    boolean http2 = !real.url().getScheme().equals("http");
    Role role = (path, body, reply) -> later(answer(real, path, body), reply);
    SocketBudget sockets = allSockets.part(CONNECTIONS_MAX);
    int http1CallsMax = Math.max(1, sockets.max() / CONNECTIONS_PER_CALL);
    var any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try {
      var bound =
          (InetSocketAddress)
              Transport.listen(loop, any, channel -> accept(channel, sockets, http2, role))
                  .localAddress();
      String host = bound.getAddress().getHostAddress();
      return new Destination(
          real.name(),
          new URI(
              http2 ? "h2c" : "http", null, host, bound.getPort(), password.basePath(), null, null),
          Collections.min(List.of(real.timeout(), TIMEOUT_MAX)),
          http2 ? real.concurrency() : Math.min(real.concurrency(), http1CallsMax),
          real.ratePerSecond(),
          real.backlog(),
          real.answers());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    loop.close();
  }

  private Rehearsal.Response answer(Destination real, String path, String body) {
    return ThreadLocalRandom.current().nextInt(FAIL_ONE_IN) == 0
        ? new Rehearsal.Response(500, "{}")
        : new Rehearsal.Response(200, script.answer(real.name(), path, body));
  }

  private void later(Rehearsal.Response answer, Consumer<Rehearsal.Response> reply) {
    var random = ThreadLocalRandom.current();
    long nanos =
        random.nextInt(LATE_ONE_IN) == 0
            ? 2 * TIMEOUT_MAX.toNanos()
            : random.nextLong(DELAY_NANOS_MAX);
    loop.after(nanos, () -> reply.accept(answer));
  }

  private void accept(SocketChannel channel, SocketBudget sockets, boolean http2, Role role) {
    if (http2) {
      channel.pipeline().addLast(Http2StubService.handler(role, password));
    } else {
      channel
          .pipeline()
          .addLast(new HttpServerCodec(), new Guard(), new HttpObjectAggregator(BODY_BYTES_MAX));
    }
    channel.pipeline().addLast(new LastHandler(role));
    loop.eventLoop().register(channel);
    channel.closeFuture().addListener(_ -> sockets.giveBack());
    if (sockets.take() > 0) {
      channel.close();
    }
  }

  /** Takes the password off a call's path, before any of its body is kept. */
  private final class Guard extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object part) {
      if (part instanceof HttpRequest call) {
        password.pathOf(call.uri()).ifPresentOrElse(call::setUri, context::close);
      }
      if (context.channel().isOpen()) {
        context.fireChannelRead(part);
      } else {
        ReferenceCountUtil.release(part);
      }
    }
  }

  /** Serves HTTP/1.1, and keeps the broken connections of either protocol out of the log. */
  private static final class LastHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final Role role;

    LastHandler(Role role) {
      this.role = role;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest call) {
      role.play(call.uri(), call.content().toString(UTF_8), answer -> write(context, answer));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private static void write(ChannelHandlerContext context, Rehearsal.Response answer) {
      var body = ByteBufUtil.writeUtf8(context.alloc(), answer.body());
      var status = HttpResponseStatus.valueOf(answer.status());
      var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
      response.headers().set(HttpHeaderNames.CONTENT_TYPE, "application/json");
      response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
      HttpUtil.setKeepAlive(response, ThreadLocalRandom.current().nextInt(CLOSE_ONE_IN) > 0);
      context.writeAndFlush(response);
    }
  }
}
