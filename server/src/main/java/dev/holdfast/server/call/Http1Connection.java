package dev.holdfast.server.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.Trace;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * HTTP/1.1 with keep-alive, one call at a time. Only order ties a response to its call, so at any
 * doubt the connection closes: one buyer's approval must never be taken for another's.
 */
final class Http1Connection extends SimpleChannelInboundHandler<HttpObject>
    implements CallConnection {
  /** One that ends later was found idle, or its call slow, which says nothing of a limit. */
  private static final long REJECTION_NANOS_MAX = Duration.ofSeconds(1).toNanos();

  private final Channel channel;
  private final CallEndpoint endpoint;
  private final Consumer<CallConnection> onRoom;
  private final long openedAtNanos;
  private @Nullable Call call;
  private boolean reusable = true;
  private boolean isWriting;
  private boolean heard;
  private boolean retired;
  private boolean closeNotified;
  private boolean cutOff;

  Http1Connection(Channel channel, CallEndpoint endpoint, Consumer<CallConnection> onRoom) {
    this.channel = channel;
    this.endpoint = endpoint;
    this.onRoom = onRoom;
    openedAtNanos = nanos();
    // A service may answer early and hang up. So a failed write ends nothing, and only reading
    // does.
    channel.config().setAutoClose(false);
    channel.pipeline().addLast(new Decoder(), this);
  }

  @Override
  public Channel channel() {
    return channel;
  }

  @Override
  public int capacity() {
    return 1;
  }

  @Override
  public boolean hasRoom() {
    return call == null && reusable && channel.isActive();
  }

  @Override
  public boolean wasRejected() {
    return !heard && !retired && nanos() - openedAtNanos < REJECTION_NANOS_MAX;
  }

  @Override
  public void send(Call next) {
    call = next;
    next.sent(this::abort);
    Attempt attempt = next.attempt();
    String head =
        attempt.method()
            + " "
            + endpoint.target(attempt.path())
            + " HTTP/1.1\r\nHost: "
            + endpoint.authority()
            + "\r\nAccept-Encoding: identity"
            + (attempt.head() == null ? "\r\nContent-Type: application/json" : "")
            + "\r\nIdempotency-Key: "
            + CallEndpoint.headerValue(attempt.idempotencyKey())
            + traceHeaders(attempt.trace())
            + linesOf(next.moreHeaders())
            + (CallHeaders.needsLength(attempt)
                ? "\r\nContent-Length: " + attempt.body().length
                : "")
            + "\r\n\r\n";
    ByteBuf request = channel.alloc().ioBuffer(head.length() + attempt.body().length);
    request.writeBytes(head.getBytes(ISO_8859_1));
    byte[] body = attempt.body();
    isWriting = true;
    if (body.length <= LastBytes.WHOLE_BYTES_MAX) {
      writeEnd(request.writeBytes(body));
    } else {
      ByteBuf last = Unpooled.wrappedBuffer(body, body.length - 1, 1);
      var rest = channel.write(request.writeBytes(body, 0, body.length - 1));
      rest.addListener(written -> reusable &= written.isSuccess());
      new LastBytes(channel, () -> {}).hold(next, rest, () -> true, () -> writeEnd(last));
    }
  }

  private void writeEnd(ByteBuf bytes) {
    channel
        .write(bytes)
        .addListener(written -> {
          isWriting = false;
          reusable &= written.isSuccess();
        });
  }

  private long nanos() {
    return channel.eventLoop().ticker().nanoTime();
  }

  private static String linesOf(List<Headers.Field> fields) {
    return fields.isEmpty()
        ? ""
        : fields.stream().map(it -> "\r\n" + it.name() + ": " + it.value()).collect(joining());
  }

  private static String traceHeaders(@Nullable Trace trace) {
    if (trace == null) {
      return "";
    }
    return "\r\ntraceparent: "
        + trace.parent()
        + (trace.state().isEmpty() ? "" : "\r\ntracestate: " + trace.state());
  }

  @Override
  public void flush() {
    channel.flush();
  }

  @Override
  public void retire() {
    retired = true;
    reusable = false;
    if (call == null) {
      CallSockets.closeGently(channel);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    Call current = call;
    if (current == null) {
      return;
    }
    if (part.decoderResult().isFailure()) {
      // The decoder gives a head that it could not read as far as its status the code 999.
      if (part instanceof HttpResponse head && head.status().code() < 600) {
        current.receiveStatus(head.status().code());
      }
      current.fail(part.decoderResult().cause());
    } else {
      receive(current, part);
    }
  }

  /** Offered for reuse only now, so that the rest of this read cannot answer the next call. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (call != null && call.wasAnswered()) {
      call = null;
      if (isWriting) {
        abort(); // The next request would wait behind the rest of this one.
      } else if (hasRoom()) {
        onRoom.accept(this);
      } else {
        CallSockets.closeGently(channel);
      }
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslCloseCompletionEvent closing && closing.isSuccess()) {
      closeNotified = true;
      reusable = false;
      // The service may keep its socket open until this end closes. What it sent is read first.
      channel.eventLoop().execute(this::close);
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (call != null) {
      call.fail("the connection closed before a whole response came");
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    reusable = false;
    if (call != null) {
      call.fail(cause);
    }
    close();
  }

  private void receive(Call current, HttpObject part) {
    if (part instanceof HttpResponse head) {
      reusable &= UntidyDecoder.allowsReuse(head);
      current.receiveStatus(head.status().code());
      current.receiveHeaders(head.headers());
    }
    if (part instanceof HttpContent content) {
      current.receiveBody(content.content());
    }
    if (part instanceof LastHttpContent) {
      if (!current.hasStatus()) {
        current.receiveInterimEnd();
      } else if (cutOff) {
        current.receiveUnprovenEnd();
      } else {
        current.receiveEnd();
      }
    }
  }

  /** If the connection is sound, it is this end that gives it up, which is no rejection. */
  private void abort() {
    retired |= reusable && channel.isActive();
    reusable = false;
    CallSockets.abort(channel);
  }

  private void close() {
    reusable = false;
    channel.close();
  }

  private final class Decoder extends UntidyDecoder {
    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage response) {
      return (call != null && call.attempt().method().equals("HEAD"))
          || super.isContentAlwaysEmpty(response);
    }

    /** Even part of a response that nobody asked for would become the start of the next one. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
        throws Exception {
      heard = true;
      if (call == null || call.hasEnded()) {
        in.skipBytes(in.readableBytes());
        close();
      } else {
        call.receiveBytes();
        super.decode(context, in, out);
      }
    }

    /** Any close ends a body that has no length. Only TLS shows whether the service meant it to. */
    @Override
    protected void decodeLast(ChannelHandlerContext context, ByteBuf in, List<Object> out)
        throws Exception {
      cutOff = !closeNotified && !isChunked();
      super.decodeLast(context, in, out);
    }
  }
}
