package dev.holdfast.server.http;

import dev.holdfast.runtime.port.Response;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One connection's requests, in the order in which their answers must leave. It is a linked list,
 * because an array that one deep pipeline had grown would stay with the idle connection.
 */
final class Line {
  private static final int WAITING_MAX_WHEN_SPENT = 4;

  private final int depthMax;
  private @Nullable Exchange first;
  private @Nullable Exchange last;

  /** Read, but beyond the pipeline's depth. Nothing more is read while there are any. */
  private @Nullable Exchange firstWaiting;

  private int serving;
  private int waiting;

  Line(int depthMax) {
    this.depthMax = depthMax;
  }

  /** Reading has been turned off by then, but one read can bring hundreds of small requests. */
  boolean isFull(MemoryBudget budget) {
    return budget.isSpent() && waiting >= WAITING_MAX_WHEN_SPENT;
  }

  void add(Exchange exchange) {
    if (last == null) {
      first = exchange;
    } else {
      last.next = exchange;
    }
    last = exchange;
    if (waiting++ == 0) {
      firstWaiting = exchange;
    }
  }

  /**
   * Whether a request waits, and there is room to serve it beside those that are under way. A
   * handshake waits for all earlier answers, so that its caller is checked when its WebSocket
   * opens. A change is served alone (RFC 9112, 9.3.2).
   */
  boolean canAdmit(MemoryBudget budget) {
    if (firstWaiting == null) {
      return false;
    }
    return serving == 0
        || (serving < depthMax
            && !budget.isSpent()
            && isPlainRead(first())
            && isPlainRead(firstWaiting));
  }

  private static boolean isPlainRead(Exchange exchange) {
    return exchange.method().equals("GET") && !exchange.isHandshake();
  }

  /** Returns the request that has waited longest, which now counts as under way. */
  Exchange admit() {
    Exchange admitted = Objects.requireNonNull(firstWaiting);
    firstWaiting = admitted.next;
    waiting--;
    serving++;
    return admitted;
  }

  /** Returns the request under way whose answer is the next to leave. */
  Exchange first() {
    return Objects.requireNonNull(first);
  }

  void removeFirst() {
    Exchange removed = first();
    first = removed.next;
    removed.next = null;
    serving--;
    if (first == null) {
      last = null;
    }
  }

  /** Gives this answer to each request that has none yet. */
  void answerRest(Response response) {
    for (Exchange each = first; each != null; each = each.next) {
      each.respond(response);
    }
  }

  /** The client has ended its stream, and may or may not still be reading. */
  void clientClosed() {
    for (Exchange each = first; each != null; each = each.next) {
      each.clientClosed();
    }
  }

  /**
   * Drops all but the first request, and returns what they held. Those that are under way beside it
   * are reads, so none has had an effect.
   */
  long dropAllButFirst() {
    long bytes = 0;
    Exchange kept = first();
    while (kept.next != null) {
      Exchange dropped = kept.next;
      HttpAnswer answer = dropped.answer();
      bytes += dropped.weightBytes() + (answer == null ? 0L : answer.sizeBytes());
      kept.next = dropped.next;
      dropped.next = null;
      dropped.abandon();
    }
    last = kept;
    serving = Math.min(serving, 1);
    waiting = 1 - serving;
    firstWaiting = serving == 0 ? kept : null;
    return bytes;
  }

  boolean hasSeveral() {
    return serving + waiting > 1;
  }

  /** Empties the line, since its client has gone. */
  void abandon() {
    while (first != null) {
      Exchange abandoned = first;
      removeFirst();
      abandoned.abandon();
    }
    firstWaiting = null;
    serving = 0;
    waiting = 0;
  }

  boolean isServing() {
    return serving > 0;
  }

  boolean hasWaiting() {
    return waiting > 0;
  }

  boolean isEmpty() {
    return first == null;
  }
}
