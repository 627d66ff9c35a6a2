package dev.holdfast.server.call;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;

/**
 * A1: how long an answer may have been on its way through an HTTP/2 connection. A socket that held
 * much when it was read may have been full, so that TCP kept further answers at the service, and
 * only round trips show that they have come. For the connection's thread only.
 */
final class Transit extends ChannelInboundHandlerAdapter {
  /** For any connection. Nothing shows that a packet was lost, and Linux repeats it in 200 ms. */
  static final long NANOS_MIN = Duration.ofMillis(300).toNanos();

  /** A lack of evidence then counts as silence, so that a time-out is under a second late. */
  static final long NANOS_MAX = Duration.ofMillis(750).toNanos();

  /** Half of the window with which a socket starts. */
  private static final int FULL_BYTES = 32 << 10;

  private final Ticker clock;
  private final Pings pings;
  private long bytesInLook;
  private long bytesInRoundTrip;
  private boolean isDraining;
  private long lookedAtNanos;
  private long heardThroughNanos;

  Transit(Ticker clock, Pings pings) {
    this.clock = clock;
    this.pings = pings;
    lookedAtNanos = clock.nanoTime();
  }

  long nanos() {
    long unprovenNanos = isDraining ? clock.nanoTime() - heardThroughNanos : 0;
    return Math.clamp(unprovenNanos, NANOS_MIN, NANOS_MAX);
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
    if (bytesInLook >= FULL_BYTES && !isDraining) {
      isDraining = true;
      heardThroughNanos = lookedAtNanos;
      pings.afterNext(this::measureRoundTrip);
    }
    bytesInLook = 0;
    lookedAtNanos = clock.nanoTime();
    context.fireChannelReadComplete();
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
