package dev.holdfast.runtime.listing;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.app.Json;
import dev.holdfast.runtime.app.PageQuery;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.forward.ErrandEvent;
import dev.holdfast.runtime.forward.Outcome;
import dev.holdfast.runtime.forward.Sender;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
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
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link Lister} for one shard. It reads only the store, which holds nothing that can be
 * lost, so a question first waits until the store has all that was durable when it arrived.
 */
public final class Clerk {
  private static final int WAITING_MAX = 64;

  /**
   * Deleted objects leave rows behind, and other types lie in between, so there is no telling how
   * far the next id lies. A page ends after this many scans of the store, however few ids it has.
   */
  static final int SCANS_PER_PAGE_MAX = 256;

  private static final int ROWS_PER_SCAN = 128;

  /**
   * The answer to a question.
   *
   * @param last the last object that was looked at, or null if the shard has no more
   * @param scans how many that took
   */
  record Found(List<String> ids, @Nullable ObjectAddress last, int scans) {}

  private final ObjectHost host;
  private final ArrayDeque<Question> waiting = new ArrayDeque<>(0);

  /** Makes the clerk of the shard that {@code host} runs. */
  public Clerk(ObjectHost host) {
    this.host = host;
  }

  /** Takes a request whose method is {@link ObjectRequest#LIST}. */
  public void ask(ObjectRequest request, Sender done) {
    if (waiting.size() == WAITING_MAX) {
      done.accept(new Outcome.Refused(Refusal.OWNER_FULL));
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

  private record Question(ObjectRequest request, long position, Sender done)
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

  /** Each scan leaps past the rows in which the last ended, so a large object costs only one. */
  private static Found find(Turn turn, PageQuery query) {
    ObjectAddress decided = query.after(); // Every object up to this one is listed, or left out.
    ObjectAddress current = decided;
    Key from = decided == null ? Layout.OBJECTS : Layout.qualify(decided, Layout.OBJECTS).end();
    var ids = new ArrayList<String>();
    for (int scans = 1; scans <= SCANS_PER_PAGE_MAX; scans++) {
      Rows rows = turn.state().scanShard(from, Layout.OBJECTS.end(), ROWS_PER_SCAN);
      int part = 0;
      for (Map.Entry<Key, byte[]> row : rows.list()) {
        var key = new Decoder(row.getKey().bytes());
        ObjectAddress object = Layout.readObject(key);
        part = key.tag();
        if (!object.equals(current)) {
          decided = current;
          current = object;
        }
        if (!object.type().equals(query.type())) {
          decided = object;
        } else if (!object.equals(decided) && Layout.Part.isOwnState(part)) {
          decided = object;
          ids.add(object.id());
          if (ids.size() == query.limit()) {
            return new Found(ids, object, scans);
          }
        }
      }
      if (!rows.isFull() || current == null) {
        return new Found(ids, null, scans);
      }
      Key passed = current.equals(decided) ? Layout.OBJECTS : Layout.OBJECTS.tag(part);
      from = Layout.qualify(current, passed).end();
    }
    return new Found(ids, decided, SCANS_PER_PAGE_MAX);
  }
}
