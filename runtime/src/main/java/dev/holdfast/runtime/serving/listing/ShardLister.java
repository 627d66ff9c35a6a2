package dev.holdfast.runtime.serving.listing;

import dev.holdfast.json.Json;
import dev.holdfast.runtime.app.PageQuery;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.routing.InvocationEvent;
import dev.holdfast.runtime.routing.Outcome;
import dev.holdfast.runtime.routing.Outcome.Miss;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Answers a {@link Lister} for one shard. It reads only the store, which holds nothing that can be
 * lost, so a question first waits until the store has all that was committed when it arrived.
 */
public final class ShardLister {
  private static final int WAITING_MAX = 64;

  private final ObjectHost host;
  private final ArrayDeque<Question> waiting = new ArrayDeque<>(0);

  /** Whether a worker is reading the page of the first question that waits. */
  private boolean reading;

  /** Makes the lister of the shard that {@code host} runs. */
  public ShardLister(ObjectHost host) {
    this.host = host;
  }

  /** Takes a request whose method is {@link ObjectRequest#LIST}. */
  public void ask(ObjectRequest request, Consumer<Outcome> done) {
    if (waiting.size() == WAITING_MAX) {
      done.accept(new Outcome.Refused(Refusal.OVERLOADED));
    } else {
      waiting.add(
          new Question(request, PageQuery.read(request), host.ownership().committed(), done));
      advanced();
    }
  }

  /** Reads the next question's page, once the store has caught up with it. */
  public void advanced() {
    Question next = waiting.peek();
    if (!reading && next != null && next.position <= host.ownership().applied()) {
      reading = true;
      host.read(store -> Json.write(ShardPage.read(store, next.query)), this::onRead);
    }
  }

  /** G4: fails the questions that still wait. */
  public void fence() {
    while (!waiting.isEmpty()) {
      waiting.remove().done.accept(Miss.UNKNOWN);
    }
  }

  private void onRead(byte[] page) {
    reading = false;
    Question question = waiting.remove();
    host.offer(question.request.object(), new Answer(question.request, page, question.done));
    advanced();
  }

  private record Question(
      ObjectRequest request, PageQuery query, long position, Consumer<Outcome> done) {}

  /** A page leaves through a turn, so that it waits at the gate like any read (G3). */
  private record Answer(ObjectRequest request, byte[] page, Consumer<Outcome> done)
      implements InvocationEvent {
    @Override
    public void run(Turn turn) {
      answer(turn, new Response(200, page));
    }

    @Override
    public void failed(Turn turn, ApplicationException failure) {
      answer(turn, Problems.HANDLER_FAILED);
    }

    @Override
    public boolean isRead() {
      return true;
    }

    @Override
    public int weightBytes() {
      return request.weightBytes() + page.length;
    }

    private void answer(Turn turn, Response response) {
      turn.emit(() -> done.accept(new Outcome.Answered(response)));
    }
  }
}
