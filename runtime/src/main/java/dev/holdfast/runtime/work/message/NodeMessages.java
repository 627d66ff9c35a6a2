package dev.holdfast.runtime.work.message;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.queue.SendBudget;
import java.util.concurrent.TimeUnit;

/** What the messages of all a node's shards share. */
public final class NodeMessages {
  /** A node that leaves this long between its messages, on average, hurries each of them. */
  private static final long QUIET_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int BURST = 32;

  /** The room for all that are in flight. */
  final SendBudget sendBudget;

  /** Of those that can wait. */
  final Pace pace;

  /** Makes them for a node that starts now. */
  public NodeMessages(Limits limits, long nowNanos) {
    sendBudget = SendBudget.of("#messages", limits.messageWindowBytes());
    pace = new Pace(QUIET_INTERVAL_NANOS, BURST, nowNanos);
  }

  /** At rest: checks that no message has kept any room. */
  public void checkAtRest() {
    sendBudget.checkAtRest();
  }
}
