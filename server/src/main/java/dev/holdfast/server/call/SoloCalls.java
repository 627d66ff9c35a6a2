package dev.holdfast.server.call;

import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Head;
import dev.holdfast.server.process.SocketBudget;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a connection of its own to a call that may break a shared one. A service may answer one bad
 * HTTP/2 request by hanging up, which puts all other calls on the connection in doubt. For the
 * pool's thread only.
 */
final class SoloCalls {
  private static final int CONNECTIONS_MAX = 32;

  /** Of a target, and of headers. It is below the limits that servers commonly have. */
  private static final int SAFE_BYTES = 2 << 10;

  /** One break is more likely to be another call's doing, or a restart's. */
  private static final int BREAKS_UNTIL_SUSPECT = 2;

  private static final int CALLS_REMEMBERED_MAX = 8192;

  /** A long call that had to share, and was not served, is followed by no other for this long. */
  private static final long SHARING_REST_NANOS = Duration.ofMinutes(1).toNanos();

  private final Dialer dialer;
  private final SocketBudget sockets;
  private final BiConsumer<Call, CallConnection> send;
  private final Consumer<Call> share;

  /** By idempotency key, how many connections have broken under each call. */
  private final SequencedMap<String, Integer> breaks = new LinkedHashMap<>();

  private boolean isMultiplexed;
  private int safeTargetBytes = SAFE_BYTES;
  private int safeHeaderBytes = SAFE_BYTES;
  private int connections;
  private @Nullable Call sharing;
  private long mayShareAtNanos = System.nanoTime();

  /** {@code share} takes back a call that is to go the usual way after all. */
  SoloCalls(
      Dialer dialer,
      SocketBudget sockets,
      BiConsumer<Call, CallConnection> send,
      Consumer<Call> share) {
    this.dialer = dialer;
    this.sockets = sockets;
    this.send = send;
    this.share = share;
    isMultiplexed = dialer.mayMultiplex();
  }

  /**
   * Returns whether it takes the call. One that is longer than any that the service has answered
   * shares only if the service allows no further connection. A suspect does if it must, since an
   * outage makes suspects of thousands.
   */
  boolean take(Call call) {
    if (!isMultiplexed) {
      return false;
    }
    Attempt attempt = call.attempt();
    boolean isLong =
        attempt.path().length() > safeTargetBytes || headerBytesOf(attempt) > safeHeaderBytes;
    if ((isLong || isSuspect(attempt)) && connections < CONNECTIONS_MAX) {
      dial(call, isLong);
      return true;
    } else if (isLong) {
      call.withdraw("it is so long that it needs a connection of its own, and none was free");
    }
    return isLong;
  }

  /** Learns from a call that a connection has carried, shared or not. */
  void onEnd(Call call) {
    Attempt attempt = call.attempt();
    isMultiplexed = call.connection() instanceof Http2Connection;
    if (!isMultiplexed) {
      return;
    }
    if (call.equals(sharing)) {
      sharing = null;
      mayShareAtNanos = call.wasServed() ? System.nanoTime() : mayShareAtNanos;
    }
    if (call.wasServed()) {
      if (call.succeeded()) {
        safeTargetBytes = Math.max(safeTargetBytes, attempt.path().length());
        safeHeaderBytes = Math.max(safeHeaderBytes, headerBytesOf(attempt));
      }
      breaks.remove(attempt.idempotencyKey());
    } else if (call.wasCutOff() && !call.connection().hasRoom()) {
      breaks.putLast(
          attempt.idempotencyKey(), breaks.getOrDefault(attempt.idempotencyKey(), 0) + 1);
      if (breaks.size() > CALLS_REMEMBERED_MAX) {
        breaks.pollFirstEntry();
      }
    }
  }

  private boolean isSuspect(Attempt attempt) {
    return breaks.getOrDefault(attempt.idempotencyKey(), 0) >= BREAKS_UNTIL_SUSPECT;
  }

  private void dial(Call call, boolean isLong) {
    connections++;
    sockets.take();
    Future<CallConnection> opening = dialer.dial(_ -> {});
    opening.addListener(_ -> {
      CallConnection connection = opening.getNow();
      if (connection != null) {
        connection.channel().closeFuture().addListener(_ -> giveBack());
        send.accept(call, connection);
        return;
      }
      giveBack();
      if (isLong && !mayShare(call)) {
        call.fail(opening.cause());
      } else {
        share.accept(call);
      }
    });
  }

  private boolean mayShare(Call call) {
    long nowNanos = System.nanoTime();
    if (nowNanos - mayShareAtNanos < 0) {
      return false;
    }
    sharing = call;
    mayShareAtNanos = nowNanos + SHARING_REST_NANOS;
    return true;
  }

  private void giveBack() {
    connections--;
    sockets.giveBack();
  }

  private static int headerBytesOf(Attempt attempt) {
    Head head = attempt.head();
    return head == null
        ? 0
        : head.headers().fields().stream()
            .mapToInt(it -> it.name().length() + it.value().length())
            .sum();
  }
}
