package dev.holdfast.server.call;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;

/**
 * A1: how long an answer may have been on its way through an HTTP/2 connection. A socket that held
 * much when it was read may have been full, so that TCP kept further answers at the service, and
 * only round trips show that they have come. Until then, each moment for which the thread left it
 * full adds as much to the wait, up to the age of the latest request that has been answered. For
 * the connection's thread only.
 */
final class Transit extends ChannelInboundHandlerAdapter {
  /** For any connection. Nothing shows that a packet was lost, and Linux repeats it in 200 ms. */
  static final long NANOS_MIN = Duration.ofMillis(300).toNanos();

  /** A lack of evidence then counts as silence, so that a time-out is under a second late. */
  static final long NANOS_MAX = Duration.ofMillis(750).toNanos();

  /** Half of the window with which a socket starts. */
  private static final int FULL_BYTES = 32 << 10;

  private final Ticker clock;
  private final Stalls stalls;
  private final Pings pings;
  private long bytesInLook;
  private long bytesInRoundTrip;
  private boolean isDraining;

  /** By how much this thread's stalls may have delayed the answers that have yet to come. */
  private long heldUpNanos;

  /** When that last grew, on a clock that stops during stalls. */
  private long heldUpAtNanos;

  // The total of the stalls at the last look, and of those that have been judged.
  private long stalledAtLookNanos;
  private long settledNanos;

  Transit(Ticker clock, Stalls stalls, Pings pings) {
    this.clock = clock;
    this.stalls = stalls;
    this.pings = pings;
    stalledAtLookNanos = stalls.totalNanos();
    settledNanos = stalledAtLookNanos;
  }

  long nanos() {
    return isDraining ? NANOS_MAX + heldUpNanos() : NANOS_MIN;
  }

  void onSent() {
    stalls.watch();
  }

  /** An answer comes behind what was written before its request, so none of that is held up. */
  void onAnswer(long nanosSinceSent) {
    heldUpNanos = Math.min(heldUpNanos, nanosSinceSent);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf bytes) {
      bytesInLook += bytes.readableBytes();
      bytesInRoundTrip += bytes.readableBytes();
    }
    context.fireChannelRead(message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    long stalledNanos = stalls.totalNanos();
    if (bytesInLook >= FULL_BYTES) {
      onFull(stalledNanos - settledNanos);
      settledNanos = stalledNanos;
    } else {
      // A stall may have begun after this look's last read, and then only the next can judge it.
      settledNanos = stalledAtLookNanos;
    }
    stalledAtLookNanos = stalledNanos;
    bytesInLook = 0;
    context.fireChannelReadComplete();
  }

  private void onFull(long stalledNanos) {
    if (!isDraining) {
      isDraining = true;
      heldUpNanos = 0;
      pings.afterNext(this::measureRoundTrip);
    }
    if (stalledNanos > 0) {
      heldUpNanos = heldUpNanos() + stalledNanos;
      heldUpAtNanos = runningNanos();
    }
  }

  /** It lapses once all that it delayed is overdue, since a busy socket is never seen to drain. */
  private long heldUpNanos() {
    return runningNanos() - heldUpAtNanos < NANOS_MAX + heldUpNanos ? heldUpNanos : 0;
  }

  private long runningNanos() {
    return clock.nanoTime() - stalls.totalNanos();
  }

  /**
   * A service may put its reply ahead of the answers that its own socket has no room for. So the
   * first round trip proves nothing, and nor does one that brings a socket's worth.
   */
  private void measureRoundTrip() {
    bytesInRoundTrip = 0;
    pings.afterNext(() -> {
      isDraining = bytesInRoundTrip >= FULL_BYTES;
      if (isDraining) {
        measureRoundTrip();
      }
    });
  }
}
