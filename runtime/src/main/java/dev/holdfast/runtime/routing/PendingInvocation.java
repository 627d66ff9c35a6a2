package dev.holdfast.runtime.routing;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.routing.Outcome.Miss;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Invocation} on the node where it starts, until it has an outcome. For the loop only.
 */
final class PendingInvocation {
  final Consumer<Outcome> done;
  final long startedAtNanos;

  // Copied from the invocation, whose parts have left the cache by the time that its outcome comes.
  final ObjectAddress object;
  final int weightBytes;
  final boolean urgent;

  /** Whether a client waits for it. A message may dawdle on purpose. */
  final boolean isTimed;

  Invocation invocation;

  /** The number of its last attempt, or 0. */
  long attempt;

  long attemptedAtNanos;

  /** The last attempt may have run, or may yet. */
  boolean outstanding;

  /** So may some attempt before it. */
  boolean repeated;

  /** Its client has gone, so it gets no further attempt. */
  boolean cancelled;

  boolean isInLine;

  PendingInvocation(Invocation invocation, Consumer<Outcome> done, long startedAtNanos) {
    this.invocation = invocation;
    this.done = done;
    object = invocation.object();
    weightBytes = invocation.weightBytes();
    urgent = invocation.isUrgent();
    isTimed = !urgent && invocation instanceof Invocation.Request;
    this.startedAtNanos = startedAtNanos;
  }

  /** Returns the client's request, or null if this is a message or an answer. */
  @Nullable ObjectRequest request() {
    return invocation instanceof Invocation.Request(var request) ? request : null;
  }

  /** A caller takes "not run" to be true of every attempt, so it is said only if it is. */
  Outcome refusal(Refusal reason) {
    return outstanding || repeated ? Miss.UNKNOWN : new Outcome.Refused(reason);
  }
}
