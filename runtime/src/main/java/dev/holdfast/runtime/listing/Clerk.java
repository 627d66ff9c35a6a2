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
import dev.holdfast.runtime.state.Rows;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link Lister} for one shard. It reads only the store, which holds nothing that can be
 * lost, so a question first waits until the store has all that was durable when it arrived.
 */
public final class Clerk {
  private static final int WAITING_MAX = 64;

  /**
   * Deleted objects leave rows behind, so there is no telling how far the next id lies. A page ends
   * after this many scans of the store, however few ids it has.
   */
  static final int SCANS_PER_PAGE_MAX = 256;

  private static final int ROWS_PER_SCAN = 128;

  /**
   * The answer to a question.
   *
   * @param lastId the last object that was looked at, or null if the shard has no more
   * @param scans how many that took
   */
  record Found(List<String> ids, @Nullable String lastId, int scans) {}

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
    public boolean isRead() {
      return true;
    }

    @Override
    public int weightBytes() {
      return request.weightBytes();
    }

    private void answer(Turn turn, Response response) {
      turn.emit(() -> done.accept(new Outcome.Answered(response)));
    }
  }

  /** Each scan leaps past the rows in which the last ended, so a large object costs only one. */
  private static Found find(Turn turn, PageQuery query) {
    Key type = Layout.OBJECTS.name(query.type());
    Key from = query.afterId().isEmpty() ? type : type.name(query.afterId()).end();
    var ids = new ArrayList<String>();
    String decided = query.afterId(); // Every object up to this one is listed, or has no state.
    String current = decided;
    for (int scans = 1; scans <= SCANS_PER_PAGE_MAX; scans++) {
      Rows rows = turn.state().scan(from, type.end(), ROWS_PER_SCAN);
      int part = 0;
      for (Map.Entry<Key, byte[]> row : rows.list()) {
        Decoder key = row.getKey().after(type);
        String id = key.text();
        part = key.tag();
        if (!id.equals(current)) {
          decided = current;
          current = id;
        }
        if (!id.equals(decided) && Layout.Part.isOwnState(part)) {
          decided = id;
          ids.add(id);
          if (ids.size() == query.limit()) {
            return new Found(ids, id, scans);
          }
        }
      }
      if (!rows.isFull()) {
        return new Found(ids, null, scans);
      }
      from = (current.equals(decided) ? type.name(current) : type.name(current).tag(part)).end();
    }
    return new Found(ids, decided, SCANS_PER_PAGE_MAX);
  }
}
