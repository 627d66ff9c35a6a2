package dev.holdfast.runtime.call;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.app.Blueprint;
import dev.holdfast.runtime.codec.SchemaConflictException;
import dev.holdfast.runtime.forward.Errand;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.turn.Event;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import dev.holdfast.runtime.turn.WaitingObjects;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A shard's calls to destinations that this jar lacks and has not retired, as after a rollback. It
 * cannot send them, but they may have been answered, so their callers' timers wait for a jar that
 * can. For the loop only, but where a method says otherwise.
 */
public final class ForeignCalls {
  /** With more callers than this, all the shard's timers wait. */
  private static final int CALLERS_MAX = 65_536;

  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final List<Key> known;
  private final Set<ObjectAddress> callers = new LinkedHashSet<>();
  private final Set<String> destinations = new TreeSet<>();

  private Optional<Long> reportedAtNanos = Optional.empty();

  private ForeignCalls(List<Key> known) {
    this.known = known;
  }

  /** On a worker, before the shard is served. */
  public static ForeignCalls read(ShardStore store, Blueprint application) {
    Stream<String> names =
        Stream.concat(
            application.destinations().stream().map(Destination::name),
            application.retired().stream());
    var calls = new ForeignCalls(names.distinct().map(Layout.CALLS::name).sorted().toList());
    // Only the gaps are read, since the known destinations' keys are thick with tombstones.
    Key from = Layout.CALLS;
    for (Key prefix : calls.known) {
      store.scan(from, prefix, calls::add);
      from = prefix.end();
    }
    store.scan(from, Layout.CALLS.end(), calls::add);
    return calls;
  }

  /** For any thread: returns whether the object's timers must wait. */
  public boolean concern(ObjectAddress object) {
    return callers.size() > CALLERS_MAX || callers.contains(object);
  }

  /** Keeps some of the callers on the list that an operator sees. */
  public void tick(ObjectHost host, long nowNanos) {
    if (!callers.isEmpty()
        && reportedAtNanos.map(at -> nowNanos - at >= REPORT_NANOS).orElse(true)) {
      reportedAtNanos = Optional.of(nowNanos);
      var why = new SchemaConflictException("this jar has no destination called " + destinations);
      callers.stream()
          .limit(WaitingObjects.OBJECTS_MAX)
          .forEach(caller -> host.waitingObjects().add(caller, why));
    }
  }

  /** Notes that a call has been answered, if an answer that was passed on is for one of these. */
  public void take(ObjectHost host, Errand.Answer answer) {
    var call = new Key(answer.call());
    if (known.stream().noneMatch(it -> call.isIn(it, it.end()))) {
      host.deliver(answer.object(), new Noting(call));
    }
  }

  private boolean add(Key key, byte[] value) {
    destinations.add(key.after(Layout.CALLS).text());
    callers.add(StoredCall.decode(value).caller());
    return callers.size() <= CALLERS_MAX;
  }

  /** It runs none of the application's code, so nothing keeps it from its work. */
  private record Noting(Key call) implements Event {
    @Override
    public void run(Turn turn) {
      AnsweredCalls.note(turn, call);
    }

    @Override
    public void failed(Turn turn, ApplicationException failure) {
      run(turn);
    }

    @Override
    public void park(Turn turn, String reason) {
      run(turn);
    }

    @Override
    public void postpone(Turn turn) {
      run(turn);
    }
  }
}
