package dev.holdfast.server.http;

import java.util.ArrayDeque;
import java.util.Deque;

/** One connection's requests, in the order in which their answers must leave. */
final class Line {
  private static final int WAITING_MAX_WHEN_SPENT = 4;

  private final int depthMax;
  private final Deque<Exchange> serving = new ArrayDeque<>(4);

  /** Read, but beyond the pipeline's depth. Nothing more is read while there are any. */
  private final Deque<Exchange> waiting = new ArrayDeque<>(1);

  Line(int depthMax) {
    this.depthMax = depthMax;
  }

  /** Reading has been turned off by then, but one read can bring thousands of small requests. */
  boolean isFull(MemoryBudget budget) {
    return budget.isSpent() && waiting.size() >= WAITING_MAX_WHEN_SPENT;
  }

  void add(Exchange exchange) {
    waiting.add(exchange);
  }

  /** Whether a request waits, and there is room to serve it beside those that are under way. */
  boolean canAdmit(MemoryBudget budget) {
    return !waiting.isEmpty() && serving.size() < (budget.isSpent() ? 1 : depthMax);
  }

  /** Returns the request that has waited longest, which now counts as under way. */
  Exchange admit() {
    Exchange next = waiting.removeFirst();
    serving.add(next);
    return next;
  }

  /** Returns the request under way whose answer is the next to leave. */
  Exchange first() {
    return serving.getFirst();
  }

  void removeFirst() {
    serving.removeFirst();
  }

  boolean isServing() {
    return !serving.isEmpty();
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  boolean isEmpty() {
    return serving.isEmpty() && waiting.isEmpty();
  }
}
