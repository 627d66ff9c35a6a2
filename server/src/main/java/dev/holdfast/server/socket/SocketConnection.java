package dev.holdfast.server.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.socket.EntrySocket;
import dev.holdfast.runtime.socket.SocketClient;
import dev.holdfast.server.feed.Frames;
import dev.holdfast.server.feed.Handshake;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.Utf8FrameValidator;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One two-way WebSocket (RFC 6455). For its {@link SocketThread} only. */
final class SocketConnection extends SimpleChannelInboundHandler<WebSocketFrame> {
  private static final int UNWRITTEN_BYTES_MAX = 8 << 20;

  /** A socket may always hold this much, and more only while its thread has room. */
  private static final int OWN_BYTES = 4 << 10;

  /** What Netty keeps for a write besides its bytes. */
  private static final int WRITE_BYTES = 160;

  // The thread ticks once a second.
  private static final int TICKS_BETWEEN_PINGS = 20;
  private static final int SILENT_TICKS_MAX = 60;
  private static final int CLOSING_TICKS_MAX = 5;

  private static final WebSocketDecoderConfig INPUT =
      WebSocketDecoderConfig.newBuilder()
          .maxFramePayloadLength(EntrySocket.MESSAGE_BYTES_MAX)
          .closeOnProtocolViolation(false)
          .build();

  private final SocketThread thread;
  private final Channel channel;
  private final Handshake handshake;
  private final NodeEnd node;
  private final FrameDecoder decoder = new FrameDecoder();
  private final ReceiveWindow window = new ReceiveWindow();
  private State state = State.OPENING;
  private @Nullable ByteArrayOutputStream fragments;
  private boolean isText;
  private boolean awaitsFlush;
  private long unwrittenBytes;
  private long heldBytes;
  private int ticks;
  private int silentTicks;

  private enum State {
    OPENING,
    OPEN,
    /** The node has been told. What the client still sends is read and dropped. */
    CLOSING
  }

  private static final class FrameDecoder extends WebSocket13FrameDecoder {
    FrameDecoder() {
      super(INPUT);
    }

    int bufferedBytes() {
      return actualReadableBytes();
    }
  }

  SocketConnection(SocketThread thread, Channel channel, Handshake handshake) {
    this.thread = thread;
    this.channel = channel;
    this.handshake = handshake;
    node = new NodeEnd(thread, this);
  }

  Channel channel() {
    return channel;
  }

  ReceiveWindow window() {
    return window;
  }

  void open(Function<SocketClient, EntrySocket> opener) {
    thread.toNode(() -> node.open(opener));
    channel.closeFuture().addListener(_ -> onGone());
  }

  void accept(Headers headers) {
    if (state == State.OPENING) {
      state = State.OPEN;
      var lines = new StringBuilder();
      headers.fields().forEach(it -> lines.append(it.name() + ": " + it.value() + "\r\n"));

      // This takes the place of the handler that closed on any error, without saying why.
      channel.pipeline().removeLast();
      channel.pipeline().addLast(decoder, new Utf8FrameValidator(false), this);
      var _ = handshake.accept(channel, lines.toString());
      updateReading();
    }
  }

  void refuse(Response response) {
    handshake.refuse(channel, response);
  }

  /** Takes a frame, which leaves with the others of this burst. */
  void write(ByteBuf frame) {
    if (state != State.OPEN) {
      frame.release();
      return;
    }
    int bytes = WRITE_BYTES + frame.readableBytes();
    unwrittenBytes += bytes;
    channel.write(frame).addListener(_ -> unwrittenBytes -= bytes);
    if (!awaitsFlush) {
      awaitsFlush = true;
      thread.flushLater(this);
    }
  }

  void flush() {
    awaitsFlush = false;
    channel.flush();
    keepWithinBounds();
  }

  /**
   * Says why, and waits a moment for the client's own close. Hanging up with bytes unread would
   * send a reset, which can destroy the last messages before the client has read them.
   */
  void close(int code, String reason) {
    if (state == State.OPEN) {
      var _ = sayGoodbye(code, reason);
      updateReading();
    }
  }

  void updateReading() {
    channel
        .config()
        .setAutoRead(state == State.CLOSING || (state == State.OPEN && !window.isFull()));
  }

  /** Returns whether a frame has come since the last tick. */
  boolean hasJustSpoken() {
    return silentTicks == 0;
  }

  /** Pings keep proxies from closing a quiet socket, and find a client that has vanished. */
  void tick() {
    keepWithinBounds();
    silentTicks = state == State.OPEN && window.isFull() ? 0 : silentTicks + 1;
    if (silentTicks > (state == State.CLOSING ? CLOSING_TICKS_MAX : SILENT_TICKS_MAX)) {
      channel.close();
    } else if (++ticks % TICKS_BETWEEN_PINGS == 0 && (silentTicks > 1 || window.isFull())) {
      write(Frames.frame(Frames.PING, new byte[0]));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame instanceof CloseWebSocketFrame goodbye) {
      int code =
          goodbye.statusCode() < 0
              ? WebSocketCloseStatus.NORMAL_CLOSURE.code()
              : goodbye.statusCode();
      ChannelFuture answered =
          state == State.OPEN ? sayGoodbye(code, "") : channel.newSucceededFuture();
      answered.addListener(_ -> channel.close());
    } else if (state == State.OPEN) {
      silentTicks = 0;
      if (frame instanceof PingWebSocketFrame) {
        write(Frames.frame(Frames.PONG, ByteBufUtil.getBytes(frame.content())));
      } else if (!(frame instanceof PongWebSocketFrame)) {
        onData(frame);
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    keepWithinBounds();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof CorruptedWebSocketFrameException violation) {
      close(violation.closeStatus().code(), violation.closeStatus().reasonText());
    } else {
      channel.close();
    }
  }

  private void onData(WebSocketFrame frame) {
    byte[] bytes = ByteBufUtil.getBytes(frame.content());
    if (!(frame instanceof ContinuationWebSocketFrame)) {
      isText = frame instanceof TextWebSocketFrame;
      fragments = frame.isFinalFragment() ? null : new ByteArrayOutputStream();
    }
    if (fragments == null) {
      onMessage(isText, bytes);
    } else if (fragments.size() + bytes.length > EntrySocket.MESSAGE_BYTES_MAX) {
      close(WebSocketCloseStatus.MESSAGE_TOO_BIG.code(), "A message may have 1 MiB.");
    } else {
      fragments.writeBytes(bytes);
      if (frame.isFinalFragment()) {
        onMessage(isText, fragments.toByteArray());
        fragments = null;
      }
    }
  }

  private void onMessage(boolean text, byte[] payload) {
    thread.countMessage();
    window.onReceived(payload.length);
    thread.toNode(() -> node.receive(text, payload));
    if (window.isFull()) {
      updateReading();
    }
  }

  private ChannelFuture sayGoodbye(int code, String reason) {
    byte[] text = reason.getBytes(UTF_8);
    byte[] payload = ByteBuffer.allocate(2 + text.length).putShort((short) code).put(text).array();
    leave();
    return channel.writeAndFlush(Frames.frame(Frames.CLOSE, payload));
  }

  /** A slow reader could not be told why, since its goodbye would wait behind all the rest. */
  private void keepWithinBounds() {
    long bytes = 0;
    if (channel.isOpen()) {
      bytes = unwrittenBytes + decoder.bufferedBytes() + (fragments == null ? 0 : fragments.size());
    }
    boolean isCrowded = thread.hold(bytes - heldBytes);
    heldBytes = bytes;
    if (bytes > OWN_BYTES && (isCrowded || unwrittenBytes > UNWRITTEN_BYTES_MAX)) {
      channel.close();
    }
  }

  private void leave() {
    if (state != State.CLOSING) {
      state = State.CLOSING;
      silentTicks = 0;
      fragments = null;
      thread.toNode(node::onClientClosed);
    }
  }

  private void onGone() {
    leave();
    keepWithinBounds();
    thread.forget(this);
  }
}
