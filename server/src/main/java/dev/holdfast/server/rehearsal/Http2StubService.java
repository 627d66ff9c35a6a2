package dev.holdfast.server.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Rehearsal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** One HTTP/2 connection to the {@link StubService}. */
final class Http2StubService extends Http2FrameAdapter {
  private static final int STREAMS_MAX = 8192;

  /** Pings and settings need no password, and their acknowledgements wait on the heap. */
  private static final int CONTROL_FRAMES_MAX = 16;

  private final StubService.Role role;
  private final Password password;
  private final Map<Integer, Call> arriving = new HashMap<>();

  private record Call(String path, ByteArrayOutputStream body) {}

  private Http2StubService(StubService.Role role, Password password) {
    this.password = password;
    this.role = role;
  }

  static ChannelHandler handler(StubService.Role role, Password password) {
    return new Builder().handlerFor(new Http2StubService(role, password));
  }

  /** Netty's own builder does not let the bound on control frames be set. */
  private static final class Builder
      extends AbstractHttp2ConnectionHandlerBuilder<Http2ConnectionHandler, Builder> {
    ChannelHandler handlerFor(Http2StubService listener) {
      server(true);
      frameListener(listener);
      initialSettings(Http2Settings.defaultSettings().maxConcurrentStreams(STREAMS_MAX));
      encoderEnforceMaxQueuedControlFrames(CONTROL_FRAMES_MAX);
      gracefulShutdownTimeoutMillis(0);
      return build();
    }

    @Override
    protected Http2ConnectionHandler build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new Http2ConnectionHandler(decoder, encoder, settings) {};
    }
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
      boolean last)
      throws Http2Exception {
    String path =
        password
            .pathOf(String.valueOf(headers.path()))
            .orElseThrow(
                () -> Http2Exception.connectionError(Http2Error.REFUSED_STREAM, "no password"));
    arriving.put(stream, new Call(path, new ByteArrayOutputStream()));
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int stream, ByteBuf data, int padding, boolean last) {
    Call call = Objects.requireNonNull(arriving.get(stream));
    call.body().writeBytes(ByteBufUtil.getBytes(data));
    if (last) {
      arriving.remove(stream);
      role.play(call.path(), call.body().toString(UTF_8), answer -> write(context, stream, answer));
    }
    return data.readableBytes() + padding;
  }

  private static void write(ChannelHandlerContext context, int stream, Rehearsal.Response answer) {
    var handler = (Http2ConnectionHandler) context.handler();
    if (handler.connection().stream(stream) != null) {
      var body = ByteBufUtil.writeUtf8(context.alloc(), answer.body());
      Http2Headers headers =
          new DefaultHttp2Headers()
              .status(Integer.toString(answer.status()))
              .add("content-type", "application/json");
      handler.encoder().writeHeaders(context, stream, headers, 0, false, context.newPromise());
      handler.encoder().writeData(context, stream, body, 0, true, context.newPromise());
      context.channel().flush();
    }
  }
}
