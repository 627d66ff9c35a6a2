package dev.holdfast.server.feed;

import io.netty.channel.ChannelHandler;

/** The handler of an open WebSocket of either kind. */
public interface Revocable extends ChannelHandler {
  /** Closes it with 1008, since its caller's right has ended. Call it on the channel's thread. */
  void revoke();
}
