package dev.holdfast.faults.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AttributeKey;
import java.net.URI;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;

/**
 * HTTP/1.1 to one address, with a connection for each request in flight. Unlike most clients it
 * never repeats a request by itself, so the record holds exactly what was sent.
 */
public final class Client implements AutoCloseable {
  /** Longer than a 15-second pause, so that what a woken node says is still heard. */
  public static final Duration PATIENCE = Duration.ofSeconds(25);

  private static final AttributeKey<CompletableFuture<Answer>> AWAITED =
      AttributeKey.valueOf("awaited");

  private final URI address;
  private final Trust trust;
  private final Bootstrap bootstrap;
  private final Deque<Channel> idle = new ConcurrentLinkedDeque<>();

  public Client(URI address, Trust trust) {
    this.trust = trust;
    this.address = address;
    bootstrap =
        Loops.client()
            .remoteAddress(address.getHost(), address.getPort())
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    trust.protect(channel, address);
                    channel
                        .pipeline()
                        .addLast(
                            new HttpClientCodec(),
                            new HttpObjectAggregator(Loops.MESSAGE_BYTES_MAX),
                            new Reader());
                  }
                });
  }

  public URI address() {
    return address;
  }

  public Trust trust() {
    return trust;
  }

  public Answer ask(Call call) {
    return send(call, PATIENCE).join();
  }

  /** Sends a request. The result always completes, and never exceptionally. */
  public CompletableFuture<Answer> send(Call call, Duration patience) {
    var answer = new CompletableFuture<Answer>();
    for (Channel channel = idle.pollFirst(); channel != null; channel = idle.pollFirst()) {
      if (channel.isActive()) {
        write(channel, call, patience, answer);
        return answer;
      }
    }
    ChannelFuture connecting = bootstrap.connect();
    connecting.addListener(done -> {
      if (done.isSuccess()) {
        write(connecting.channel(), call, patience, answer);
      } else {
        answer.complete(Answer.none(Answer.NOT_SENT, "no connection"));
      }
    });
    return answer;
  }

  @Override
  public void close() {
    idle.forEach(Channel::close);
  }

  private void write(
      Channel channel, Call call, Duration patience, CompletableFuture<Answer> answer) {
    channel.attr(AWAITED).set(answer);
    var timeOut =
        channel
            .eventLoop()
            .schedule(
                () -> giveUp(channel, answer, "timed out"),
                patience.toNanos(),
                TimeUnit.NANOSECONDS);
    answer.thenRun(() -> timeOut.cancel(false));
    channel
        .writeAndFlush(encode(call))
        .addListener(written -> {
          if (!channel.isActive()) {
            giveUp(channel, answer, "closed");
          }
        });
  }

  private static void giveUp(Channel channel, CompletableFuture<Answer> answer, String why) {
    if (answer.complete(Answer.none(Answer.SILENCE, why))) {
      channel.close();
    }
  }

  private FullHttpRequest encode(Call call) {
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(call.method()),
            call.path(),
            Unpooled.wrappedBuffer(call.body().getBytes(UTF_8)));
    request.headers().set("Host", address.getAuthority());
    request.headers().add(trust.headers());
    if (!call.body().isEmpty()) {
      request.headers().set("Content-Type", "application/json");
      request.headers().set("Content-Length", request.content().readableBytes());
    }
    if (!call.key().isEmpty()) {
      request.headers().set("Idempotency-Key", call.key());
    }
    call.headers().forEach(request.headers()::set);
    return request;
  }

  private final class Reader extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (response.decoderResult().isFailure()) {
        context.close();
        return;
      }
      var awaited = context.channel().attr(AWAITED).getAndSet(null);
      // A node may answer 413 before it has read the body, and that connection is then spoilt.
      boolean reusable = HttpUtil.isKeepAlive(response) && response.status().code() != 413;
      if (reusable) {
        idle.addFirst(context.channel());
      }
      if (awaited != null) {
        awaited.complete(
            new Answer(
                response.status().code(),
                response.headers().get("Content-Type", ""),
                response.headers().get("Retry-After", ""),
                response.content().toString(UTF_8)));
      }
      // Last, since closing fails an unfinished write, which would record the answer as silence.
      if (!reusable) {
        context.close();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      idle.remove(context.channel());
      var awaited = context.channel().attr(AWAITED).getAndSet(null);
      if (awaited != null) {
        giveUp(context.channel(), awaited, "closed");
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
