package dev.holdfast.bench.provider;

import dev.holdfast.bench.wire.BodyBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import org.jspecify.annotations.Nullable;

/** A connection to the provider in HTTP/2. */
final class Http2Counter extends Http2FrameAdapter implements Till.Counter {
  /** One thread serves a connection, and could not keep up with all the calls of a busy node. */
  private static final int STREAMS_MAX = 2048;

  private static final int WINDOW_BYTES = 16 << 20;
  private static final Http2Headers OK =
      new DefaultHttp2Headers().status("200").add("content-type", "application/json");
  private static final Http2Headers FAILED = new DefaultHttp2Headers().status("500");

  private record Incoming(Http2Headers headers, BodyBuffer body) {}

  private final Till till;
  private final Http2Connection connection = new DefaultHttp2Connection(true);
  private final Http2Connection.PropertyKey incomingKey = connection.newKey();
  private @Nullable ChannelHandlerContext context;

  private Http2Counter(Till till) {
    this.till = till;
    // Netty's default would keep a tree of the streams' priorities.
    var evenly = new UniformStreamByteDistributor(connection);
    connection.remote().flowController(new DefaultHttp2RemoteFlowController(connection, evenly));
  }

  static ChannelHandler handler(Till till) {
    var counter = new Http2Counter(till);
    return new Http2ConnectionHandlerBuilder()
        .connection(counter.connection)
        .frameListener(counter)
        .initialSettings(Http2Settings.defaultSettings().maxConcurrentStreams(STREAMS_MAX))
        .gracefulShutdownTimeoutMillis(0)
        .build();
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
      throws Http2Exception {
    if (this.context != null) return;
    this.context = context;
    // Netty visits every open stream each time the channel becomes writable again.
    context
        .channel()
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(WINDOW_BYTES / 2, WINDOW_BYTES));
    connection
        .local()
        .flowController()
        .incrementWindowSize(connection.connectionStream(), WINDOW_BYTES);
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int stream,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean last) {
    connection.stream(stream).setProperty(incomingKey, new Incoming(headers, new BodyBuffer()));
    if (last) serve(stream);
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int stream, ByteBuf data, int padding, boolean last) {
    Incoming incoming = connection.stream(stream).getProperty(incomingKey);
    incoming.body().append(data);
    if (last) serve(stream);
    return data.readableBytes() + padding;
  }

  private void serve(int stream) {
    Incoming incoming = connection.stream(stream).removeProperty(incomingKey);
    var headers = incoming.headers();
    till.serve(
        this,
        stream,
        String.valueOf(headers.path()),
        headers.get("idempotency-key"),
        incoming.body());
  }

  @Override
  public boolean write(int stream, Till.Verdict verdict) {
    if (context == null || connection.stream(stream) == null) return false; // The caller has gone.
    var encoder = ((Http2ConnectionHandler) context.handler()).encoder();
    encoder.writeHeaders(
        context, stream, verdict.status() == 200 ? OK : FAILED, 0, false, context.newPromise());
    var body = ByteBufUtil.writeAscii(context.alloc(), verdict.json());
    encoder.writeData(context, stream, body, 0, true, context.newPromise());
    return true;
  }

  @Override
  public void flush() {
    if (context != null) context.channel().flush();
  }

  @Override
  public long waitedMicros() {
    return context == null ? 0 : Kernel.quietMicros(context.channel());
  }
}
