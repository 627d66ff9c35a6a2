package dev.holdfast.server.call;

import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.Trace;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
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
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** HTTP/2, with as many calls at once as the server allows, and one write for a burst of them. */
final class Http2Connection extends ChannelInboundHandlerAdapter implements Connection {
  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");
  private static final int STREAM_ID_MAX = 1 << 30;

  /** The protocol's 64 KiB would hold a distant provider to about a megabyte a second. */
  private static final int EXTRA_WINDOW_BYTES = 8 << 20;

  private final Channel channel;
  private final Endpoint endpoint;
  private final Consumer<Connection> onRoom;
  private final Promise<Connection> opened;
  private final DefaultHttp2Connection streams = new DefaultHttp2Connection(false);
  private final Http2ConnectionHandler codec;
  private final ChannelHandlerContext codecContext;
  private final Map<Integer, Call> calls = new HashMap<>();
  private boolean greeted;
  private boolean retired;
  private long reads;

  /** Fulfils {@code opened} once the server has said how many calls it takes. */
  Http2Connection(
      Channel channel, Endpoint endpoint, Consumer<Connection> onRoom, Promise<Connection> opened) {
    this.channel = channel;
    this.endpoint = endpoint;
    this.onRoom = onRoom;
    this.opened = opened;
    var frames = new Frames();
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
            .gracefulShutdownTimeoutMillis(0)
            .build();
    codecContext = channel.pipeline().addLast(codec, this).context(codec);
    flush();
  }

  @Override
  public Channel channel() {
    return channel;
  }

  @Override
  public int capacity() {
    return streams.local().maxActiveStreams();
  }

  @Override
  public boolean hasRoom() {
    return !retired && channel.isActive() && streams.local().canOpenStream();
  }

  @Override
  public void send(Call call) {
    int id = streams.local().incrementAndGetNextStreamId();
    calls.put(id, call);
    long readsThen = reads;
    call.sent(() -> abort(id, readsThen));
    var body = Unpooled.wrappedBuffer(call.attempt().body());
    codec
        .encoder()
        .writeHeaders(codecContext, id, headers(call.attempt()), 0, false, channel.newPromise())
        .addListener(written -> {
          if (!written.isSuccess()) {
            call.fail(written.cause());
          }
        });
    codec.encoder().writeData(codecContext, id, body, 0, true, channel.newPromise());
    if (id > STREAM_ID_MAX) {
      retire();
    }
  }

  @Override
  public void flush() {
    channel.flush();
  }

  @Override
  public void retire() {
    retired = true;
    if (calls.isEmpty()) {
      channel.close();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (greeted && !opened.isDone()) {
      if (hasRoom()) {
        opened.trySuccess(this);
      } else {
        opened.tryFailure(new IOException("the server takes no calls"));
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    opened.tryFailure(cause);
    retired = true;
    channel.close();
  }

  private Http2Headers headers(Attempt attempt) {
    boolean secure = endpoint.scheme() == Endpoint.Scheme.HTTPS;
    Http2Headers headers =
        new DefaultHttp2Headers(false)
            .method(HttpMethod.POST.asciiName())
            .scheme((secure ? HttpScheme.HTTPS : HttpScheme.HTTP).name())
            .authority(endpoint.authority())
            .path(endpoint.target(attempt.path()))
            .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
            .addInt(HttpHeaderNames.CONTENT_LENGTH, attempt.body().length)
            .add(IDEMPOTENCY_KEY, Endpoint.headerValue(attempt.idempotencyKey()));
    Trace trace = attempt.trace();
    if (trace != null) {
      headers.add("traceparent", trace.parent());
      if (!trace.state().isEmpty()) {
        headers.add("tracestate", trace.state());
      }
    }
    return headers;
  }

  private void abort(int id, long readsWhenSent) {
    if (calls.remove(id) == null) {
      return;
    }
    reset(id);
    // Silent for a whole time-out, it may be cut off, which TCP would take minutes to notice.
    if (retired || reads == readsWhenSent) {
      retire();
    }
  }

  private void reset(int id) {
    if (streams.stream(id) != null) {
      codec.resetStream(codecContext, id, Http2Error.CANCEL.code(), channel.newPromise());
      flush();
    }
  }

  private final class Frames extends Http2EventAdapter {
    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
        throws Http2Exception {
      if (!greeted) {
        greeted = true;
        var window = streams.local().flowController();
        window.incrementWindowSize(streams.connectionStream(), EXTRA_WINDOW_BYTES);
      } else if (opened.isSuccess() && hasRoom()) {
        onRoom.accept(Http2Connection.this);
      }
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int id,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean end) {
      reads++;
      Call call = calls.get(id);
      if (call == null) {
        return;
      }
      if (!call.hasStatus()) {
        call.receiveStatus(statusOf(headers));
      }
      if (end) {
        finish(id, call);
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean end) {
      reads++;
      Call call = calls.get(id);
      if (call != null) {
        call.receiveBody(data);
        if (end) {
          finish(id, call);
        }
      }
      return data.readableBytes() + padding;
    }

    @Override
    public void onGoAwayReceived(int lastStreamId, long errorCode, ByteBuf debugData) {
      retire();
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
      Call call = calls.remove(stream.id());
      if (call != null) {
        call.fail("the stream closed before a whole response came");
      }
      if (retired) {
        retire();
      } else {
        onRoom.accept(Http2Connection.this);
      }
    }

    private void finish(int id, Call call) {
      call.receiveEnd();
      // A server that answers early need not read the rest, which would hold the stream for ever.
      Http2Stream stream = streams.stream(id);
      if (stream != null && stream.state().localSideOpen()) {
        reset(id);
      }
    }

    private static int statusOf(Http2Headers headers) {
      try {
        return headers.getInt(Http2Headers.PseudoHeaderName.STATUS.value(), 0);
      } catch (RuntimeException notANumber) {
        return 0;
      }
    }
  }
}
