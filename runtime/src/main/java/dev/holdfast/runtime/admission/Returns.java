package dev.holdfast.runtime.admission;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether the clients that one object refuses come back, by watching for a sample of
 * their keys. Only the owner can tell, since they may return through any node. For the loop only.
 */
final class Returns {
  private static final int SAMPLE_SIZE = 256;

  /** Behind a deep backlog, the rest of a crowd that all returns may take many seconds more. */
  private static final int RETURNS_MIN = SAMPLE_SIZE / 3;

  private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Each new sample costs a few seconds of refusals, so a verdict lasts much longer than that. */
  private static final long VERDICT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final Set<Integer> awaited = new HashSet<>();
  private int returned;
  private long sampledAtNanos;
  private long returningUntilNanos;

  Returns(long nowNanos) {
    sampledAtNanos = nowNanos;
    returningUntilNanos = nowNanos;
  }

  void onArrival(String key, boolean isRefused, long nowNanos) {
    if (isReturning(nowNanos)) {
      return;
    }
    if (nowNanos - sampledAtNanos >= SAMPLE_NANOS) {
      awaited.clear();
      returned = 0;
      sampledAtNanos = nowNanos;
    }
    if (awaited.remove(key.hashCode())) {
      if (++returned == RETURNS_MIN) {
        returningUntilNanos = nowNanos + VERDICT_NANOS;
      }
    } else if (isRefused && awaited.size() + returned < SAMPLE_SIZE) {
      awaited.add(key.hashCode());
    }
  }

  boolean isReturning(long nowNanos) {
    return nowNanos - returningUntilNanos < 0;
  }

  /** Returns whether its sample and its verdict have both lapsed. */
  boolean isOver(long nowNanos) {
    return nowNanos - sampledAtNanos >= SAMPLE_NANOS && !isReturning(nowNanos);
  }
}
