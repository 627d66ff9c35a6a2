package dev.holdfast.server.call;

import io.netty.channel.Channel;

/** An open connection to a destination. When it closes, it fails the calls that it carries. */
interface CallConnection {
  Channel channel();

  /** How many calls it can carry at once. */
  int capacity();

  boolean hasRoom();

  /** Whether an end at this moment is an early one, with no word from the server. */
  boolean wasRejected();

  /** Only if it {@link #hasRoom}. The call may wait for the next {@link #flush}. */
  void send(Call call);

  void flush();

  /** Returns how long ago the service may have written an answer that has yet to come. */
  default long transitNanos() {
    return Transit.NANOS_MIN;
  }

  /** Ends a call whose time is up, as soon as its request can no longer be on its way. */
  default void timeOut(Call call) {
    call.timeOut();
  }

  /** Takes no more calls, and closes once it carries none. */
  void retire();
}
