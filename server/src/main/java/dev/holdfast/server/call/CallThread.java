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
  private static final long LINGER_NANOS_MAX = Duration.ofMillis(2).toNanos() + 1;

  /** Lingering over a few calls would lower the rate of a destination that allows only a few. */
  private static final int CALLS_PER_REQUEST = 16;

  final Loop loop = new Loop("calls");
  final Looks looks = new Looks(loop.eventLoop());
  private final List<Pool> pools = new CopyOnWriteArrayList<>();

  CallThread() {
    loop.linger(new Linger(LINGER_NANOS_MAX, () -> callsUnderWay() / CALLS_PER_REQUEST));
  }

  void add(Pool pool) {
    pools.add(pool);
  }

  private int callsUnderWay() {
    int calls = 0;
    for (Pool pool : pools) {
      calls += pool.callsSent();
    }
    return calls;
  }
}
