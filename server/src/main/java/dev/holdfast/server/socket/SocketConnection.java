package dev.holdfast.server.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.socket.EntrySocket;
import dev.holdfast.runtime.serving.socket.SocketClient;
import dev.holdfast.runtime.serving.socket.SocketInlet;
import dev.holdfast.server.feed.Frames;
import dev.holdfast.server.feed.Handshake;
import dev.holdfast.server.feed.Revocable;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.Utf8FrameValidator;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One two-way WebSocket (RFC 6455). For its {@link SocketThread} only. */
final class SocketConnection extends SimpleChannelInboundHandler<WebSocketFrame>
    implements Revocable {
  /** A socket with more is overdrawn, as a sound reader's may be when its node catches up. */
  private static final int UNWRITTEN_BYTES_MAX = 8 << 20;

  /** A socket may always hold this much, and more only while its thread has room. */
  private static final int OWN_BYTES = 4 << 10;

  private static final int SENT_LATELY_MILLIS = 1_000;

  private final SocketThread thread;
  private final Channel channel;
  private final Handshake handshake;
  private final NodeEnd node;
  private final FrameDecoder decoder = new FrameDecoder(this::mayDecode, this::onBytes);
  private final FrameWriter writer;
  private final Patience patience = new Patience();
  private final ReceiveWindow window = new ReceiveWindow();
  private State state = State.OPENING;
  private @Nullable ByteArrayOutputStream fragments;
  private boolean isText;
  private boolean awaitsFlush;
  private long heldBytes;
  private @Nullable Overdraft overdraft;

  private enum State {
    OPENING,
    OPEN,
    /** The node has been told. What the client still sends is read and dropped. */
    CLOSING
  }

  SocketConnection(SocketThread thread, Channel channel, Handshake handshake) {
    this.thread = thread;
    this.channel = channel;
    this.handshake = handshake;
    writer = new FrameWriter(channel, patience::onProgress);
    node = new NodeEnd(thread, this);
  }

  Channel channel() {
    return channel;
  }

  ReceiveWindow window() {
    return window;
  }

  void open(Function<SocketClient, SocketInlet> opener) {
    thread.toNode(() -> node.open(opener));
    channel
        .closeFuture()
        .addListener(_ -> {
          if (state == State.OPENING) {
            onGone();
          }
        });
  }

  void accept(Headers headers) {
    if (state == State.OPENING && channel.isActive()) {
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
  void write(SharedFrame frame) {
    if (state != State.OPEN) {
      frame.release();
      return;
    }
    boolean needsPing = patience.onWritten(frame.size());
    enqueue(frame);
    if (needsPing) {
      ping();
    }
  }

  void flush() {
    awaitsFlush = false;
    writer.flush();
    keepWithinBounds();
  }

  /**
   * Says why, after all that was sent, and waits for the client's own close for as long as that
   * reads on. Hanging up sooner could bring a reset, which destroys what it has yet to read.
   */
  void close(int code, String reason) {
    if (state == State.OPEN) {
      byte[] text = reason.getBytes(UTF_8);
      byte[] payload =
          ByteBuffer.allocate(2 + text.length).putShort((short) code).put(text).array();
      enqueue(new SharedFrame(thread, Frames.CLOSE, payload));
      leave();
      thread.resumeLater(this);
    }
  }

  /** Decodes what has waited for room, and then reads on. Not for a caller that is decoding. */
  void resume() {
    decoder.resume(channel.pipeline());
    updateReading();
    keepWithinBounds();
  }

  /** Returns whether its client has done anything since the last tick. */
  boolean hasJustSpoken() {
    return patience.hasProgressedSinceTick();
  }

  /** A slow reader could not be told why, since its goodbye would wait behind all the rest. */
  void drop() {
    // At once, or the next socket to be measured would be closed for the same bytes.
    onGone();
    channel.close();
  }

  /** Asks Linux whether an overdrawn client has made room for anything in the last second. */
  void askKernel() {
    if (overdraft != null
        && channel instanceof EpollSocketChannel linux
        && linux.isActive()
        && linux.tcpInfo().lastDataSent() < SENT_LATELY_MILLIS) {
      onTaking();
    }
  }

  void onTaking() {
    if (overdraft != null) {
      overdraft.onTaking(patience.unreadBytes(), patience.bytesUntilPong());
    }
  }

  void tick() {
    if (overdraft != null) {
      overdraft.tick(writer.unwrittenBytes(), patience.unreadBytes());
    }
    keepWithinBounds();
    boolean needsPing = patience.tick(state != State.OPEN || channel.config().isAutoRead());
    if (patience.isOver(state == State.CLOSING)) {
      channel.close();
    } else if (needsPing && state == State.OPEN) {
      ping();
    }
  }

  @Override
  public void close(WebSocketCloseStatus status) {
    close(status.code(), "");
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame instanceof CloseWebSocketFrame goodbye) {
      int code = goodbye.statusCode();
      close(code < 0 ? WebSocketCloseStatus.NORMAL_CLOSURE.code() : code, "");
      writer.hangUp();
    } else if (frame instanceof PongWebSocketFrame) {
      patience.onPong();
    } else if (frame instanceof PingWebSocketFrame) {
      write(new SharedFrame(thread, Frames.PONG, ByteBufUtil.getBytes(frame.content())));
      keepWithinBounds();
    } else if (state == State.OPEN) {
      onData(frame);
    }
  }

  /** This comes after the last frames that the decoder had kept waiting. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    onGone();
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
    window.onReceived(payload.length);
    thread.passOn(ReceiveWindow.weightOf(payload.length), () -> node.receive(text, payload));
    updateReading();
  }

  private void onBytes() {
    if (state == State.OPEN) {
      patience.onProgress();
      updateReading();
    }
  }

  /** A client that has hung up cannot be slowed, and its last messages cannot wait. */
  private boolean mayDecode() {
    return state == State.CLOSING
        || (channel.isActive() ? !window.isFull() && thread.mayPassOn() : thread.mayPassOnLast());
  }

  /** A full window resumes the socket as it opens, and else the thread must. */
  private void updateReading() {
    boolean reads = mayDecode();
    if (channel.isActive()) {
      channel.config().setAutoRead(reads);
      if (!reads && !window.isFull()) {
        thread.resumeLater(this);
      }
    }
  }

  private void ping() {
    patience.onPing();
    enqueue(new SharedFrame(thread, Frames.PING, new byte[0]));
  }

  private void enqueue(SharedFrame frame) {
    writer.add(frame);
    if (!awaitsFlush) {
      awaitsFlush = true;
      thread.flushLater(this);
    }
  }

  private void keepWithinBounds() {
    long bytes = 0;
    if (channel.isOpen()) {
      bytes =
          writer.ownBytes() + decoder.bufferedBytes() + (fragments == null ? 0 : fragments.size());
    }
    boolean isCrowded = thread.hold(bytes - heldBytes);
    heldBytes = bytes;
    long unwrittenBytes = writer.unwrittenBytes();
    setOverdrawn(unwrittenBytes > UNWRITTEN_BYTES_MAX);
    if ((overdraft != null && overdraft.isOver(patience.bytesUntilPong()))
        || (isCrowded && !thread.makeRoom() && Math.max(bytes, unwrittenBytes) > OWN_BYTES)) {
      drop();
    }
  }

  private void setOverdrawn(boolean is) {
    if (is == (overdraft == null)) {
      overdraft = is ? new Overdraft() : null;
      thread.setOverdrawn(this, is);
    }
  }

  private void leave() {
    if (state != State.CLOSING) {
      state = State.CLOSING;
      patience.onProgress();
      fragments = null;
      thread.toNode(node::onClientClosed);
    }
  }

  private void onGone() {
    leave();
    writer.clear();
    setOverdrawn(false);
    var _ = thread.hold(-heldBytes);
    heldBytes = 0;
    thread.forget(this);
  }
}
