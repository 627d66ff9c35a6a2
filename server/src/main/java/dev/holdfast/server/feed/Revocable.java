package dev.holdfast.server.feed;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;

/** The handler of an open WebSocket of either kind. */
public interface Revocable extends ChannelHandler {
  /** Closes it, and tells its client why. Call it on the channel's thread. */
  void close(WebSocketCloseStatus status);

  /** Ends a WebSocket that has been admitted, and may not be open yet. Any thread may call it. */
  static void end(Channel channel, WebSocketCloseStatus status) {
    // Unlike a task, a listener that is given to a stopped thread throws nothing at this one.
    channel
        .newSucceededFuture()
        .addListener(_ -> {
          Revocable socket = channel.pipeline().get(Revocable.class);
          if (socket == null) {
            channel.close();
          } else {
            socket.close(status);
          }
        });
  }
}
