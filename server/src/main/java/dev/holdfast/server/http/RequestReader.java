package dev.holdfast.server.http;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns one connection's bytes into whole requests, within the limits. */
final class RequestReader extends HttpRequestDecoder {
  static final byte[] NO_BODY = {};

  private static final int HEADERS_MAX = 100;

  /** Roughly what a request and each of its headers take as objects, beyond their bytes. */
  private static final int REQUEST_OVERHEAD_BYTES = 400;

  private static final int HEADER_OVERHEAD_BYTES = 100;

  private static final Response MALFORMED = Problems.badRequest("This is not valid HTTP/1.1.");
  private static final Response LINE_TOO_LONG =
      Problems.of(414, "too_large", "The request line is too long.");
  private static final Response HEADERS_TOO_LONG =
      Problems.of(431, "too_large", "The headers are too long.");

  private final HttpConnection connection;
  private final int bodyBytesMax;
  private @Nullable HttpRequest head;
  private HttpMethod method = HttpMethod.GET;
  private byte[] body = NO_BODY;
  private int bodyBytes;
  private int headers;
  private int headWeight;
  private boolean midRequest;
  private boolean stopped;

  RequestReader(HttpConnection connection, HttpLimits limits) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(limits.headBytesMax())
            .setMaxHeaderSize(limits.headBytesMax()));
    this.connection = connection;
    this.bodyBytesMax = limits.bodyBytesMax();
  }

  /** Whether part of a request has arrived. */
  boolean isMidRequest() {
    return midRequest;
  }

  /**
   * The latest request's method, or GET until its head has been read. A HEAD's refusal has no body.
   */
  HttpMethod method() {
    return method;
  }

  /** Throws away the request in progress, and all that comes later. */
  void stop() {
    stopped = true;
    takeBody();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    while (!stopped) {
      if (!midRequest && in.isReadable()) {
        midRequest = true;
        method = HttpMethod.GET;
        connection.onRequestBegun();
      }
      int before = in.readerIndex();
      super.decode(context, in, out);
      if (head == null) {
        weighHead(in.readerIndex() - before);
      }
      if (out.isEmpty() && in.readerIndex() == before) {
        return;
      }
      try {
        for (int i = 0; i < out.size() && !stopped; i++) {
          onPart((HttpObject) out.get(i));
        }
      } finally {
        out.forEach(ReferenceCountUtil::release);
        out.clear();
      }
    }
    in.skipBytes(in.readableBytes());
  }

  /**
   * Netty's decoders read on, even when told not to, until they have passed a message down the
   * pipeline. This one never passes any, so that would be the end of back-pressure.
   */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  /** A request that the end of the stream cuts short is no request. */
  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    stop();
  }

  /** Netty limits only the headers' bytes, and thousands of tiny ones cost far more than those. */
  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headers > HEADERS_MAX) {
      throw new TooLongHttpHeaderException();
    }
    headWeight += HEADER_OVERHEAD_BYTES;
    connection.budget().take(HEADER_OVERHEAD_BYTES);
    return super.splitHeaderName(line, start, length);
  }

  private void weighHead(int bytes) {
    headWeight += bytes;
    connection.budget().take(bytes);
    if (!connection.budget().allows(headWeight)) {
      connection.refuse(Problems.OVERLOADED);
    }
  }

  private void onPart(HttpObject part) {
    if (part.decoderResult().isFailure()) {
      connection.refuse(
          switch (part.decoderResult().cause()) {
            case TooLongHttpLineException _ -> LINE_TOO_LONG;
            case TooLongHttpHeaderException _ -> HEADERS_TOO_LONG;
            default -> MALFORMED;
          });
      return;
    }
    if (part instanceof HttpRequest request) {
      head = request;
      method = request.method();
      if (admits(HttpUtil.getContentLength(request, 0L))
          && HttpUtil.is100ContinueExpected(request)) {
        connection.inviteBody();
      }
    }
    if (part instanceof HttpContent content) {
      append(content.content());
    }
    if (part instanceof LastHttpContent && !stopped) {
      int weight = REQUEST_OVERHEAD_BYTES + headWeight + bodyBytes;
      connection.onRequest(Objects.requireNonNull(head), takeBody(), weight);
    }
  }

  /** The array grows with the bytes that arrive, and never on the word of a header. */
  private void append(ByteBuf chunk) {
    int length = chunk.readableBytes();
    if (length > 0 && admits((long) bodyBytes + length)) {
      if (bodyBytes + length > body.length) {
        int capacity = Math.max(bodyBytes + length, body.length * 2);
        connection.budget().take(capacity - body.length);
        body = Arrays.copyOf(body, capacity);
      }
      chunk.readBytes(body, bodyBytes, length);
      bodyBytes += length;
    }
  }

  private boolean admits(long bytes) {
    if (bytes > bodyBytesMax) {
      connection.refuse(
          Problems.of(413, "too_large", "A body may have up to " + bodyBytesMax + " bytes."));
    } else if (!connection.budget().allows(bytes)) {
      connection.refuse(Problems.OVERLOADED);
    }
    return !stopped;
  }

  private byte[] takeBody() {
    byte[] whole = bodyBytes == body.length ? body : Arrays.copyOf(body, bodyBytes);
    connection.budget().giveBack((long) body.length + headWeight);
    headers = 0;
    headWeight = 0;
    head = null;
    body = NO_BODY;
    bodyBytes = 0;
    midRequest = false;
    return whole;
  }
}
