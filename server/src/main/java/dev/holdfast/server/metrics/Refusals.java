package dev.holdfast.server.metrics;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Refusal;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts the node's own 429s by their reason, as they leave. Any thread may use it. */
public final class Refusals {
  private static final int TOO_MANY_REQUESTS = 429;

  private final LongAdder[] counts =
      Stream.generate(LongAdder::new).limit(Refusal.values().length).toArray(LongAdder[]::new);

  /** Counts an answer if it is one of those. */
  public void count(int status, byte[] body) {
    Refusal reason = status == TOO_MANY_REQUESTS ? Problems.reasonIn(body) : null;
    if (reason != null) {
      counts[reason.ordinal()].increment();
    }
  }

  long of(Refusal reason) {
    return counts[reason.ordinal()].sum();
  }
}
