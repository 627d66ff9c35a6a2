package dev.holdfast.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds back what a socket brings while its thread has no time for it, until the connection has
 * moved to another. It comes before TLS and the parser, so nothing that a client sends can keep the
 * node's loop from its heartbeats.
 */
final class Valve extends ChannelInboundHandlerAdapter {
  private final HttpConnection connection;
  private @Nullable ChannelHandlerContext context;

  /** Bytes, and the events that came after them. Null while the valve is open. */
  private @Nullable List<Object> held;

  private long chargedBytes;

  Valve(HttpConnection connection) {
    this.connection = connection;
  }

  boolean isShut() {
    return held != null;
  }

  long chargedBytes() {
    return chargedBytes;
  }

  /** Passes on all that it holds, in order. */
  void open() {
    for (Object next : takeHeld()) {
      if (next instanceof ByteBuf) {
        Objects.requireNonNull(context).fireChannelRead(next).fireChannelReadComplete();
      } else {
        Objects.requireNonNull(context).fireUserEventTriggered(next);
      }
    }
  }

  void discard() {
    takeHeld().forEach(ReferenceCountUtil::release);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext given) {
    context = given;
  }

  @Override
  public void channelRead(ChannelHandlerContext from, Object bytes) {
    if (held == null && connection.mayRead()) {
      from.fireChannelRead(bytes);
      return;
    }
    if (held == null) {
      held = new ArrayList<>();
    }
    held.add(bytes);
    charge(((ByteBuf) bytes).capacity());
    connection.onHeldBack();
  }

  /** The end of the stream must not pass the requests that came before it. */
  @Override
  public void userEventTriggered(ChannelHandlerContext from, Object event) {
    if (held == null) {
      from.fireUserEventTriggered(event);
    } else {
      held.add(event);
    }
  }

  private List<Object> takeHeld() {
    List<Object> taken = held == null ? List.of() : held;
    held = null;
    charge(-chargedBytes);
    return taken;
  }

  private void charge(long bytes) {
    chargedBytes += bytes;
    connection.budget().take(bytes);
  }
}
