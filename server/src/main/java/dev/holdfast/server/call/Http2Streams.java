package dev.holdfast.server.call;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.Trace;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.AsciiString;

/** Netty's HTTP/2 codec, set up for calls: what an {@link Http2Connection} writes, and how. */
final class Http2Streams {
  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");

  /** The protocol's 64 KiB would hold a distant provider to about a megabyte a second. */
  private static final int EXTRA_WINDOW_BYTES = 8 << 20;

  /**
   * Netty visits every open stream each time the channel becomes writable again. At its usual 64
   * KiB each large body would cost that. The bodies are in memory anyway.
   */
  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(4 << 20, 8 << 20);

  private final Channel channel;
  private final CallEndpoint endpoint;
  private final DefaultHttp2Connection streams = new DefaultHttp2Connection(false);
  private final Http2ConnectionHandler codec;
  private final ChannelHandlerContext codecContext;

  /** Adds the codec to the channel. {@code frames} hears all that the server sends. */
  Http2Streams(Channel channel, CallEndpoint endpoint, Http2EventAdapter frames) {
    this.channel = channel;
    this.endpoint = endpoint;
    channel.config().setWriteBufferWaterMark(UNSENT_BYTES);
    streams.addListener(frames);
    // Calls have no priorities, and Netty's default would keep a tree of them.
    var evenly = new UniformStreamByteDistributor(streams);
    streams.remote().flowController(new DefaultHttp2RemoteFlowController(streams, evenly));
    codec =
        new Http2ConnectionHandlerBuilder()
            .connection(streams)
            .frameListener(frames)
            .initialSettings(
                new Http2Settings().pushEnabled(false).maxHeaderListSize(Call.HEADER_BYTES_MAX))
            // No key comes twice, so indexing them would only push out the headers that do.
            .headerSensitivityDetector((name, _) -> IDEMPOTENCY_KEY.contentEquals(name))
            // These defend a server. Here they would close the connection, with all its healthy
            // calls, because the service resets the streams of those that fail, or flushes an
            // answer
            // that is still empty.
            .decoderEnforceMaxConsecutiveEmptyDataFrames(0)
            .decoderEnforceMaxRstFramesPerWindow(0, 0)
            .encoderEnforceMaxRstFramesPerWindow(0, 0)
            .gracefulShutdownTimeoutMillis(0)
            .build();
    codecContext = channel.pipeline().addLast(codec).context(codec);
  }

  /** Returns 0 if there is none that makes sense. */
  static int statusOf(Http2Headers headers) {
    try {
      return headers.getInt(Http2Headers.PseudoHeaderName.STATUS.value(), 0);
    } catch (RuntimeException notANumber) {
      return 0;
    }
  }

  int capacity() {
    return streams.local().maxActiveStreams();
  }

  boolean hasRoom() {
    return streams.local().canOpenStream();
  }

  void widenWindow() throws Http2Exception {
    var window = streams.local().flowController();
    window.incrementWindowSize(streams.connectionStream(), EXTRA_WINDOW_BYTES);
  }

  int nextId() {
    return streams.local().incrementAndGetNextStreamId();
  }

  /** A6: returns whether Netty would hand a request to the kernel at once, or at least begin to. */
  boolean isClear() {
    return windowOf(streams.connectionStream()) > 0
        && channel.bytesBeforeUnwritable() >= UNSENT_BYTES.high();
  }

  /** Returns the write of its headers. */
  ChannelFuture send(int id, Call call, LastBytes lastBytes) {
    ChannelFuture head =
        codec
            .encoder()
            .writeHeaders(codecContext, id, headers(call), 0, false, channel.newPromise());
    byte[] body = call.attempt().body();
    int last = body.length - 1;
    if (body.length == 0 || (body.length <= LastBytes.WHOLE_BYTES_MAX && takes(id, body.length))) {
      write(id, Unpooled.wrappedBuffer(body), true);
    } else {
      lastBytes.hold(
          call,
          last == 0 ? head : write(id, Unpooled.wrappedBuffer(body, 0, last), false),
          () -> isClear() && takes(id, 1),
          () -> write(id, Unpooled.wrappedBuffer(body, last, 1), true));
    }
    return head;
  }

  private ChannelFuture write(int id, ByteBuf data, boolean ends) {
    return codec.encoder().writeData(codecContext, id, data, 0, ends, channel.newPromise());
  }

  private boolean takes(int id, int bytes) {
    Http2Stream stream = streams.stream(id);
    return stream != null
        && Math.min(windowOf(stream), windowOf(streams.connectionStream())) >= bytes;
  }

  private int windowOf(Http2Stream stream) {
    return streams.remote().flowController().windowSize(stream);
  }

  boolean isSending(int id) {
    Http2Stream stream = streams.stream(id);
    return stream != null && stream.state().localSideOpen();
  }

  void ping() {
    codec.encoder().writePing(codecContext, false, 0, channel.newPromise());
    channel.flush();
  }

  void reset(int id) {
    if (streams.stream(id) != null) {
      codec.resetStream(codecContext, id, Http2Error.CANCEL.code(), channel.newPromise());
      channel.flush();
    }
  }

  private Http2Headers headers(Call call) {
    Attempt attempt = call.attempt();
    boolean secure = endpoint.scheme() == CallEndpoint.Scheme.HTTPS;
    Http2Headers headers =
        new DefaultHttp2Headers(false)
            .method(HttpMethod.valueOf(attempt.method()).asciiName())
            .scheme((secure ? HttpScheme.HTTPS : HttpScheme.HTTP).name())
            .authority(endpoint.authority())
            .path(endpoint.target(attempt.path()))
            .add(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.IDENTITY)
            .add(IDEMPOTENCY_KEY, CallEndpoint.headerValue(attempt.idempotencyKey()));
    if (attempt.head() == null) {
      headers.add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    }
    if (CallHeaders.needsLength(attempt)) {
      headers.addInt(HttpHeaderNames.CONTENT_LENGTH, attempt.body().length);
    }
    for (Headers.Field field : call.moreHeaders()) {
      headers.add(field.name(), field.value());
    }
    Trace trace = attempt.trace();
    if (trace != null) {
      headers.add("traceparent", trace.parent());
      if (!trace.state().isEmpty()) {
        headers.add("tracestate", trace.state());
      }
    }
    return headers;
  }
}
