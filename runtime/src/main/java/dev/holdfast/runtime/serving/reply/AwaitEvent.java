package dev.holdfast.runtime.serving.reply;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.routing.InvocationEvent;
import dev.holdfast.runtime.routing.Outcome;
import dev.holdfast.runtime.routing.Sender;

/** An {@link Await} at its object's owner. Its turn runs none of the application's code. */
record AwaitEvent(Await await, DeferredReplies replies, ReplyNotifier notifier, Sender done)
    implements InvocationEvent {
  private static final int WEIGHT_BYTES = 256;
  private static final Response FORGOTTEN =
      Problems.of(503, "unavailable", "The object no longer has the reply that it had put off.");

  @Override
  public void run(Turn turn) {
    DeferredReplies.Row row = replies.find(turn, await.id());
    if (row == null) {
      answer(turn, FORGOTTEN);
    } else if (row.isSettled()) {
      answer(turn, row.response());
    } else {
      // Outputs keep their order, so the turn that settles the reply finds this subscription.
      turn.emit(() -> notifier.subscribe(await));
      answer(turn, Interim.dueIn(row.dueMillis() - turn.wallMillis()));
    }
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    answer(turn, Problems.UNAVAILABLE);
  }

  @Override
  public void awaitAnotherJar(Turn turn, ApplicationException failure) {
    answer(turn, Problems.NEEDS_ANOTHER_JAR);
  }

  @Override
  public void park(Turn turn, String reason) {
    answer(turn, Problems.STOPPED);
  }

  /** It finishes a request that was admitted. A node has one under way for each reply at most. */
  @Override
  public boolean isUrgent() {
    return true;
  }

  /** It may settle an overdue reply, as any read that meets one does, but only once for each. */
  @Override
  public boolean isRead() {
    return true;
  }

  @Override
  public int weightBytes() {
    return WEIGHT_BYTES;
  }

  private void answer(Turn turn, Response response) {
    turn.emit(new ResponseOutput(response, it -> done.accept(new Outcome.Answered(it))));
  }
}
