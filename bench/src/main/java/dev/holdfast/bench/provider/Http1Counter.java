package dev.holdfast.bench.provider;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.bench.wire.BodyBuffer;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A connection to the provider in HTTP/1.1. */
final class Http1Counter extends SimpleChannelInboundHandler<HttpObject> implements Till.Counter {
  private static final List<byte[]> RESPONSES =
      Arrays.stream(Till.Verdict.values()).map(Http1Counter::response).toList();

  private final Till till;
  private final BodyBuffer body = new BodyBuffer();
  private @Nullable Channel channel;
  private String path = "";
  private @Nullable String key;

  /** Calls are numbered, and answered in that order, in case a caller pipelines them. */
  private int received;

  private int answered;
  private final Map<Integer, Till.Verdict> ready = new HashMap<>();

  Http1Counter(Till till) {
    this.till = till;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    channel = context.channel();
    if (message.decoderResult().isFailure()) { // Cut short, as when the caller was killed.
      context.close();
      return;
    }
    if (message instanceof HttpRequest head) {
      path = head.uri();
      key = head.headers().get("idempotency-key");
      body.clear();
    }
    if (message instanceof HttpContent piece) body.append(piece.content());
    if (message instanceof LastHttpContent) till.serve(this, received++, path, key, body);
  }

  @Override
  public boolean write(int stream, Till.Verdict verdict) {
    if (channel == null || !channel.isActive()) return false;
    ready.put(stream, verdict);
    for (var next = ready.remove(answered); next != null; next = ready.remove(++answered)) {
      channel.write(Unpooled.wrappedBuffer(RESPONSES.get(next.ordinal())), channel.voidPromise());
    }
    return true;
  }

  @Override
  public void flush() {
    if (channel != null) channel.flush();
  }

  @Override
  public long waitedMicros() {
    return channel == null ? 0 : Kernel.quietMicros(channel);
  }

  private static byte[] response(Till.Verdict verdict) {
    var head =
        "HTTP/1.1 "
            + HttpResponseStatus.valueOf(verdict.status())
            + "\r\ncontent-type: application/json\r\ncontent-length: ";
    return (head + verdict.json().length() + "\r\n\r\n" + verdict.json()).getBytes(US_ASCII);
  }
}
