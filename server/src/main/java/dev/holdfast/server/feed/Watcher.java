package dev.holdfast.server.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.serving.feed.Watch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One WebSocket. At most one frame is ever waiting to be written to it. */
final class Watcher extends SimpleChannelInboundHandler<WebSocketFrame> implements Revocable {
  /** Left alone, the kernel would keep megabytes of stale messages for each slow reader. */
  static final int SEND_BUFFER_BYTES = 128 << 10;

  /** One TLS record. Encrypting makes a copy, and a slow reader keeps no more of it than this. */
  private static final int ENCRYPTED_BYTES_MAX = 16 << 10;

  /** Clients count on this: they leave a node from which they have heard nothing for 7 seconds. */
  private static final long HEARTBEAT_NANOS = 2_500_000_000L;

  /** How long a watcher has to answer a ping, once it has had time to read what came before. */
  private static final long PONG_NANOS = 3_000_000_000L;

  /** A ping waits behind the messages, so even a reader of 100 bytes a second is given time. */
  private static final long NANOS_TO_READ_BYTE = 10_000_000;

  private static final long NANOS_TO_READ_MAX = Duration.ofDays(1).toNanos();

  /** A watcher has nothing to say, beyond ping, pong and close. */
  private static final WebSocketDecoderConfig INPUT =
      WebSocketDecoderConfig.newBuilder()
          .maxFramePayloadLength(1024)
          .closeOnProtocolViolation(false)
          .build();

  final Watch watch;

  /** How many its thread admitted before it. */
  final int number;

  /** Whether it has missed a turn, so that nobody else needs the message that it needs. */
  boolean isOutOfStep;

  /** When it last began to wait for a whole view. */
  long queuedAtNanos;

  private final Channel channel;

  /** Null unless bytes may go to it as they are. */
  private final @Nullable Socket socket;

  private final boolean wantsHeartbeats;
  private final boolean encrypted;
  private ChannelFuture lastWrite;
  private long lastWriteNanos;
  private long lastMessageNanos; // Pongs do not count, since a script sees none.
  private long takenBytes; // of the last frame, if it is large
  private long progressNanos;
  private long allReadByNanos;
  private long pongDueNanos;
  private boolean owesFirstFrame;
  private boolean owesPong;
  private boolean isNew = true;
  private byte @Nullable [] unansweredPing;

  Watcher(ChannelFuture accepted, Watch watch, Handshake handshake, int number, long nowNanos) {
    this.number = number;
    channel = accepted.channel();
    encrypted = channel.pipeline().get(SslHandler.class) != null;
    socket = channel instanceof UnixChannel unix && !encrypted ? (Socket) unix.fd() : null;
    this.watch = watch;
    wantsHeartbeats = handshake.wantsHeartbeats();
    owesFirstFrame = handshake.speaksFirst();
    lastWrite = accepted;
    lastMessageNanos = nowNanos;
    lastWriteNanos = nowNanos;
    progressNanos = nowNanos;
    allReadByNanos = nowNanos;
    pongDueNanos = nowNanos;
  }

  void open() {
    channel.pipeline().addLast(new WebSocket13FrameDecoder(INPUT), this);
    channel.config().setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
    channel.config().setAutoRead(true);
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  /** Returns whether the kernel has yet to take all of the last frame, or the watcher to speak. */
  boolean isBlocked() {
    return owesFirstFrame || !lastWrite.isDone();
  }

  /** Returns whether it is served at its cohort's turn. */
  boolean keepsUp() {
    return !isOutOfStep && !isBlocked();
  }

  /** Returns whether it has yet to be sent its first message. */
  boolean isNew() {
    return isNew;
  }

  boolean owesFirstFrame() {
    return owesFirstFrame;
  }

  long nanosSinceLastWrite(long nowNanos) {
    return nowNanos - lastWriteNanos;
  }

  /**
   * While it is blocked, sees how far the kernel has got. A promise could report that, but the
   * first of its kind would undo the compiled code that writes to every other socket.
   */
  void noteProgress() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    if (unsent != null && !encrypted) {
      onTaken(unsent.currentProgress());
    }
  }

  /** While it is blocked, returns for how long the kernel has taken nothing. */
  long nanosSinceProgress(long nowNanos) {
    return nowNanos - progressNanos;
  }

  /** While it is blocked, returns roughly how much of the last frame the kernel has taken. */
  long takenBytes() {
    return takenBytes;
  }

  /** Sends a frame that others share. */
  void send(ByteBuf frame, long nowNanos) {
    isNew = false;
    long unreadNanos =
        Math.max(0, allReadByNanos - nowNanos) + frame.readableBytes() * NANOS_TO_READ_BYTE;
    allReadByNanos = nowNanos + Math.min(unreadNanos, NANOS_TO_READ_MAX);
    int sent = isBlocked() ? 0 : sendAtOnce(frame);
    lastWriteNanos = nowNanos;
    lastMessageNanos = nowNanos;
    if (sent < frame.readableBytes()) {
      write(frame.retainedDuplicate().skipBytes(sent), nowNanos);
    }
  }

  /**
   * Returns how much of the frame the kernel has taken. This goes past Netty's pipeline, all of
   * whose objects have left the cache since the watcher's last turn.
   */
  private int sendAtOnce(ByteBuf frame) {
    // Only this thread closes the socket, so while it is open, its descriptor is no one else's.
    if (socket == null || !socket.isOpen()) {
      return 0;
    }
    ByteBuffer bytes = frame.internalNioBuffer(frame.readerIndex(), frame.readableBytes());
    try {
      return socket.send(bytes, bytes.position(), bytes.limit());
    } catch (IOException _) {
      return 0; // Netty meets the same error, and closes the channel.
    }
  }

  private void write(ByteBuf frame, long nowNanos) {
    lastWriteNanos = nowNanos;
    progressNanos = nowNanos;
    takenBytes = 0;
    if (encrypted && frame.readableBytes() > ENCRYPTED_BYTES_MAX) {
      ChannelPromise written = channel.newPromise();
      lastWrite = written;
      writeInSlices(frame, written);
    } else {
      lastWrite = channel.writeAndFlush(frame);
    }
  }

  private void onTaken(long bytesInAll) {
    if (bytesInAll > takenBytes) {
      takenBytes = bytesInAll;
      progressNanos = System.nanoTime();
    }
  }

  private void writeInSlices(ByteBuf rest, ChannelPromise written) {
    channel
        .writeAndFlush(rest.readRetainedSlice(Math.min(rest.readableBytes(), ENCRYPTED_BYTES_MAX)))
        .addListener(slice -> {
          if (slice.isSuccess() && rest.isReadable()) {
            onTaken(takenBytes + ENCRYPTED_BYTES_MAX);
            writeInSlices(rest, written);
          } else {
            rest.release();
            written.setSuccess();
          }
        });
  }

  /**
   * Keeps proxies from closing a quiet connection, and makes TCP notice a peer that is gone. No
   * pong is demanded for it: a reader that has merely paused may come back.
   *
   * <p>A script in a browser cannot see pings, so a watcher may ask for heartbeats in their place.
   * A heartbeat is an empty text message, which no feed sends.
   */
  void keepAlive(long nowNanos, long quietNanos) {
    long dueNanos = wantsHeartbeats ? Math.min(quietNanos, HEARTBEAT_NANOS) : quietNanos;
    if (nowNanos - lastMessageNanos > dueNanos) {
      lastMessageNanos = nowNanos;
      write(Frames.frame(wantsHeartbeats ? Frames.TEXT : Frames.PING, new byte[0]), nowNanos);
    }
  }

  /** Pings the watcher, unless that was done lately. Every WebSocket client answers by itself. */
  void demandPong(long nowNanos) {
    if (!owesPong && nowNanos - pongDueNanos > 0 && !isBlocked()) {
      owesPong = true;
      pongDueNanos = nowNanos + Math.max(0, allReadByNanos - nowNanos) + PONG_NANOS;
      write(Frames.frame(Frames.PING, new byte[0]), nowNanos);
    }
  }

  boolean isPongOverdue(long nowNanos) {
    return owesPong && nowNanos - pongDueNanos > 0;
  }

  /** Answers only the latest ping, as RFC 6455 allows, so that pings cannot pile up pongs. */
  void answerPing(long nowNanos) {
    if (unansweredPing != null && !isBlocked()) {
      write(Frames.frame(Frames.PONG, unansweredPing), nowNanos);
      unansweredPing = null;
    }
  }

  /** Says why, if there is room to, and closes without waiting for the other end. */
  @Override
  public void close(WebSocketCloseStatus status) {
    close(status, "");
  }

  /** A closing frame has room for a {@code reason} of 123 bytes. */
  void close(WebSocketCloseStatus status, String reason) {
    if (!isBlocked()) {
      byte[] text = reason.getBytes(UTF_8);
      var payload =
          ByteBuffer.allocate(Short.BYTES + text.length).putShort((short) status.code()).put(text);
      channel.writeAndFlush(Frames.frame(Frames.CLOSE, payload.array()));
    }
    channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    boolean mayHaveContent = owesFirstFrame || frame instanceof PongWebSocketFrame;
    owesFirstFrame = false;
    owesPong = false;
    if (frame instanceof PingWebSocketFrame) {
      unansweredPing = ByteBufUtil.getBytes(frame.content());
    } else if (frame instanceof CloseWebSocketFrame) {
      close(WebSocketCloseStatus.NORMAL_CLOSURE);
    } else if (frame.content().isReadable() && !mayHaveContent) {
      close(WebSocketCloseStatus.INVALID_MESSAGE_TYPE); // Its sender must not think it was heard.
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof CorruptedWebSocketFrameException violation) {
      close(violation.closeStatus());
    } else {
      channel.close();
    }
  }
}
