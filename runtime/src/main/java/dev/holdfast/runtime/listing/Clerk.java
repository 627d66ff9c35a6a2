package dev.holdfast.runtime.listing;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.app.Json;
import dev.holdfast.runtime.app.PageQuery;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.forward.ErrandEvent;
import dev.holdfast.runtime.forward.Outcome;
import dev.holdfast.runtime.forward.Outcome.Miss;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Answers a {@link Lister} for one shard. It reads only the store, which holds nothing that can be
 * lost, so a question first waits until the store has all that was durable when it arrived.
 */
public final class Clerk {
  private static final int WAITING_MAX = 64;

  private final ObjectHost host;
  private final ArrayDeque<Question> waiting = new ArrayDeque<>(0);

  /** Makes the clerk of the shard that {@code host} runs. */
  public Clerk(ObjectHost host) {
    this.host = host;
  }

  /** Takes a request whose method is {@link ObjectRequest#LIST}. */
  public void ask(ObjectRequest request, Consumer<Outcome> done) {
    if (waiting.size() == WAITING_MAX) {
      done.accept(Miss.REFUSED);
    } else {
      waiting.add(new Question(request, host.tenure().durable(), done));
      advanced();
    }
  }

  /** Runs the questions that the store has caught up with. */
  public void advanced() {
    while (!waiting.isEmpty() && waiting.peek().position <= host.tenure().folded()) {
      Question question = waiting.remove();
      host.offer(question.request.object(), question);
    }
  }

  /** G4: fails the questions that still wait. */
  public void fence() {
    while (!waiting.isEmpty()) {
      waiting.remove().abandoned();
    }
  }

  private record Question(ObjectRequest request, long position, Consumer<Outcome> done)
      implements ErrandEvent {
    @Override
    public void run(Turn turn) {
      answer(turn, new Response(200, Json.write(find(turn, PageQuery.read(request)))));
    }

    @Override
    public void failed(Turn turn, ApplicationException failure) {
      answer(turn, Problems.HANDLER_FAILED);
    }

    @Override
    public int weightBytes() {
      return request.weightBytes();
    }

    private void answer(Turn turn, Response response) {
      turn.emit(() -> done.accept(new Outcome.Answered(response)));
    }
  }

  /** Leaps from one object to the next, so that a large one costs no more than a small one. */
  private static List<String> find(Turn turn, PageQuery query) {
    Key type = Layout.OBJECTS.name(query.type());
    Key from = query.afterId().isEmpty() ? type : type.name(query.afterId()).end();
    var ids = new ArrayList<String>();
    while (ids.size() < query.limit()) {
      List<Map.Entry<Key, byte[]>> next = turn.state().scan(from, type.end(), 1);
      if (next.isEmpty()) {
        break;
      }
      Decoder key = next.getFirst().getKey().after(type);
      String id = key.text();
      int part = key.tag();
      if (Layout.Part.isOwnState(part)) {
        ids.add(id);
        from = type.name(id).end();
      } else {
        from = type.name(id).tag(part).end();
      }
    }
    return ids;
  }
}
