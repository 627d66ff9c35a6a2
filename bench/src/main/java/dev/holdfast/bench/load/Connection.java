package dev.holdfast.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.bench.wire.BodyBuffer;
import dev.holdfast.bench.wire.Fatal;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** One kept-alive HTTP/1.1 connection, which carries one call at a time. */
final class Connection extends ChannelInboundHandlerAdapter {
  private final Pool pool;
  private final Channel channel;
  private final URI node;
  private final BodyBuffer body = new BodyBuffer();
  private @Nullable Call call;
  private long sentMicros;
  private int status;
  private boolean keepAlive;

  Connection(Pool pool, Channel channel, URI node) {
    this.pool = pool;
    this.channel = channel;
    this.node = node;
  }

  URI node() {
    return node;
  }

  boolean isOpen() {
    return channel.isActive();
  }

  void send(Call call, RequestWriter writer, long nowMicros) {
    this.call = call;
    this.sentMicros = nowMicros;
    var out = channel.alloc().ioBuffer(512);
    writer.write(call, node.getRawAuthority(), out);
    channel.writeAndFlush(out, channel.voidPromise());
  }

  /** A paused node's kernel still accepts connections; only an answer shows that it is back. */
  void probe() {
    var request = "GET /probe HTTP/1.1\r\nHost: " + node.getRawAuthority() + "\r\n\r\n";
    channel.writeAndFlush(Unpooled.copiedBuffer(request, US_ASCII));
  }

  void closeIfWaitingSince(long micros) {
    if (call != null && sentMicros < micros) channel.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (((HttpObject) message).decoderResult().isFailure()) {
        channel.close();
        return;
      }
      if (message instanceof HttpResponse head) {
        status = head.status().code();
        keepAlive = HttpUtil.isKeepAlive(head);
        body.clear();
      }
      if (message instanceof HttpContent piece) body.append(piece.content());
      if (message instanceof LastHttpContent) finish();
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void finish() {
    var answered = call;
    call = null;
    if (answered != null) pool.answered(this, answered, status, body);
    if (keepAlive) pool.release(this);
    else channel.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    var lost = call;
    call = null;
    pool.closed(this, lost);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) Fatal.exit(cause);
    channel.close();
  }
}
