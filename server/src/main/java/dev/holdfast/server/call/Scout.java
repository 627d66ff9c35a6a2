package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a name has a better address than one at which a pool's attempts keep failing.
 * Only an answer is proof: the fault may be one call's, and a standby may accept connections too.
 *
 * <p>So it connects aside, and gives one call that has just failed a second try there. Only that
 * call waits for the connection, and none is sent there instead of to the address in use.
 *
 * <p>A broken attempt never waits, since a timer could pass it before the runtime heard that an
 * answer may have been missed. Its second try only shows whether the other address is better.
 */
final class Scout {
  /** Longer than the calls of a service that is down wait to be repeated. */
  private static final long WAIT_NANOS = 3 * Outages.PATIENCE_NANOS;

  private static final long HOLD_NANOS_MIN = Duration.ofSeconds(1).toNanos();

  private final Outages outages = new Outages();
  private final EventLoop thread;
  private final Dialer dialer;
  private final BiConsumer<Call, Connection> send;
  private final Consumer<Call> handBack;
  private final Consumer<InetAddress> onLeft;
  private @Nullable Trial trial;

  private static final class Trial {
    final InetAddress failing;
    final Future<Connection> opening;
    @Nullable Tries tries;

    Trial(InetAddress failing, Future<Connection> opening) {
      this.failing = failing;
      this.opening = opening;
    }
  }

  private record Tries(Call first, Call second) {}

  /** What {@code handBack} gets must come to {@link #onEnd} again. */
  Scout(
      EventLoop thread,
      Dialer dialer,
      BiConsumer<Call, Connection> send,
      Consumer<Call> handBack,
      Consumer<InetAddress> onLeft) {
    this.thread = thread;
    this.handBack = handBack;
    this.dialer = dialer;
    this.send = send;
    this.onLeft = onLeft;
  }

  /** Takes each call that has ended. Returns the call to report, or null if none is due. */
  @Nullable Call onEnd(Call call) {
    if (trial != null && trial.tries != null && trial.tries.second == call) {
      return conclude(trial, trial.tries);
    }
    InetAddress address = call.address();
    if (address == null) {
      return call;
    }
    if (call.wasServed()) {
      outages.onAnswer(address);
      return call;
    }
    // A second try that hangs delays the call's repeat, and its first repeat must come at once.
    boolean canWait = outages.failsAgain(address, call.attempt().idempotencyKey());
    if (outages.onFailure(address, System.nanoTime()) && trial == null) {
      Future<Connection> opening = dialer.dialBeside(address);
      begin(new Trial(address, opening));
      if (call.wasBroken()) {
        opening.addListener(_ -> tryAgain(call));
      } else if (canWait) {
        holdFor(opening, call);
        return null;
      }
    } else if (canWait && tryAgain(call)) {
      return call.wasBroken() ? call : null;
    }
    return call;
  }

  private void begin(Trial next) {
    trial = next;
    next.opening.addListener(_ -> {
      if (next.opening.isSuccess()) {
        var channel = next.opening.getNow().channel();
        channel.eventLoop().schedule(next.opening.getNow()::retire, WAIT_NANOS, NANOSECONDS);
        channel.closeFuture().addListener(_ -> forgetIfUnused(next));
      } else {
        forgetIfUnused(next);
      }
    });
  }

  /**
   * The next failure may be so far off that the service closes the connection as idle first. But
   * the other address may be silent, so one that is slow to come is left for that next failure.
   */
  private void holdFor(Future<Connection> opening, Call call) {
    long nanos = Math.max(HOLD_NANOS_MIN, call.attempt().destination().timeout().toNanos() / 10);
    var timer = thread.schedule(() -> handBack.accept(call), nanos, NANOSECONDS);
    opening.addListener(_ -> {
      if (timer.cancel(false)) {
        handBack.accept(call);
      }
    });
  }

  private void forgetIfUnused(Trial which) {
    if (which.tries == null) {
      trial = null;
    }
  }

  private boolean tryAgain(Call call) {
    Trial current = trial;
    if (current == null) {
      return false;
    }
    Connection connection = current.opening.getNow();
    if (current.tries != null
        || !current.failing.equals(call.address())
        || connection == null
        || !connection.hasRoom()) {
      return false;
    }
    current.tries = new Tries(call, call.wasBroken() ? call.againForItsStatus() : call.again());
    send.accept(current.tries.second, connection);
    connection.flush();
    return true;
  }

  private @Nullable Call conclude(Trial ended, Tries tries) {
    trial = null;
    Connection connection = ended.opening.getNow();
    connection.retire();
    if (tries.second.wasServed()) {
      dialer.prefer(Dialer.addressOf(connection));
      onLeft.accept(ended.failing);
    }
    if (tries.first.wasBroken()) {
      return null;
    }
    // A refusal there must not hide that the first try may have been acted on.
    return tries.second.wasRefused() ? tries.first : tries.second;
  }
}
