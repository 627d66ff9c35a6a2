package dev.holdfast.server.feed;

import dev.holdfast.host.thread.Precedence;
import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.server.feed.Reauthentication.Lease;
import dev.holdfast.server.loop.Loop;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.time.Duration;

/**
 * The thread of a node's {@link Reauthentication}. It serves no socket, so neither requests nor
 * pushes wait while the authenticator is asked about watches.
 */
final class Rechecker implements AutoCloseable {
  /** On average, over all places for watchers. That makes 1/48 of the heap at most. */
  private static final long REQUEST_BYTES = 2 << 10;

  /** Watches that come due within one tick share a trip to the authenticator. */
  private static final long TICK_NANOS = 100_000_000;

  private final Loop loop = new Loop("recheck");
  private final CallerCheck callerCheck;
  private final Reauthentication watches;

  Rechecker(CallerCheck callerCheck, Duration period, int watchersMax) {
    this.callerCheck = callerCheck;
    watches = new Reauthentication(period, watchersMax * REQUEST_BYTES);
    loop.execute(Precedence::workInBulk);
    loop.execute(this::check);
  }

  /** Has a watch checked from time to time, until its channel closes. Any thread may call it. */
  void add(Channel channel, WatchRequest request) {
    Lease lease =
        watches.lease(request, () -> Revocable.end(channel, WebSocketCloseStatus.POLICY_VIOLATION));
    loop.execute(() -> watches.add(lease, System.nanoTime()));
    channel.closeFuture().addListener(_ -> loop.execute(() -> watches.remove(lease)));
  }

  @Override
  public void close() {
    loop.close();
  }

  private void check() {
    boolean mayHaveMore = watches.checkSome(callerCheck, System.nanoTime());
    loop.after(mayHaveMore ? 0 : TICK_NANOS, this::check);
  }
}
