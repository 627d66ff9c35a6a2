package dev.holdfast.server.call;

import dev.holdfast.server.loop.Linger;
import dev.holdfast.server.loop.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A thread that owns one pool for each destination. An answer has taken many milliseconds, and
 * waking for each would cost more than reading it, so with many calls under way the thread lingers.
 */
final class CallThread {
  // It lingers for this part of the time that its quickest service takes, within these bounds.
  private static final int LINGER_PART = 40;
  private static final long LINGER_NANOS_MIN = Duration.ofMillis(2).toNanos();
  private static final long LINGER_NANOS_MAX = Duration.ofMillis(6).toNanos();

  /** Lingering over a few calls would lower the rate of a destination that allows only a few. */
  private static final int CALLS_PER_REQUEST = 16;

  final Loop loop = new Loop("calls");
  final Looks looks = new Looks(loop.eventLoop());
  final Stalls stalls = new Stalls(loop.eventLoop(), () -> callsUnderWay() > 0);
  private final List<Pool> pools = new CopyOnWriteArrayList<>();

  CallThread() {
    loop.linger(new Linger(this::lingerNanos, () -> callsUnderWay() / CALLS_PER_REQUEST));
  }

  void add(Pool pool) {
    pools.add(pool);
  }

  private long lingerNanos() {
    if (looks.hurries()) {
      return 0;
    }
    long nanos = LINGER_NANOS_MAX;
    for (Pool pool : pools) {
      if (pool.callsSent() > 0) {
        // A connection lies idle for a linger and a half between two calls.
        nanos = pool.isShortOfConnections() ? 0 : Math.min(nanos, pool.answerNanos() / LINGER_PART);
      }
    }
    return dev.holdfast.host.thread.Knobs.cl > 0 ? dev.holdfast.host.thread.Knobs.cl : Math.max(nanos, LINGER_NANOS_MIN);
  }

  private int callsUnderWay() {
    int calls = 0;
    for (Pool pool : pools) {
      calls += pool.callsSent();
    }
    return calls;
  }
}
