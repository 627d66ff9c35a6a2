package dev.holdfast.server.socket;

import dev.holdfast.runtime.serving.socket.EntrySocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Decodes a socket's frames only while there is room for them. A small message takes many times its
 * size once it is decoded, so the rest of a read waits as it came.
 */
final class FrameDecoder extends WebSocket13FrameDecoder {
  private static final WebSocketDecoderConfig INPUT =
      WebSocketDecoderConfig.newBuilder()
          .maxFramePayloadLength(EntrySocket.MESSAGE_BYTES_MAX)
          .closeOnProtocolViolation(false)
          .build();

  private final BooleanSupplier hasRoom;
  private final Runnable onBytes;

  FrameDecoder(BooleanSupplier hasRoom, Runnable onBytes) {
    super(INPUT);
    this.hasRoom = hasRoom;
    this.onBytes = onBytes;
  }

  int bufferedBytes() {
    return actualReadableBytes();
  }

  /** Goes on with the bytes that have waited. */
  void resume(ChannelPipeline pipeline) {
    ChannelHandlerContext context = pipeline.context(this);
    if (context != null && bufferedBytes() > 0) {
      try {
        super.channelRead(context, Unpooled.EMPTY_BUFFER);
      } catch (Exception e) {
        context.fireExceptionCaught(e);
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    onBytes.run();
    super.channelRead(context, bytes);
  }

  /** Netty's own would ask for more bytes if the last ones had given no frame. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    context.fireChannelReadComplete();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (hasRoom.getAsBoolean()) {
      super.decode(context, in, out);
    }
  }
}
