package dev.holdfast.runtime.call;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.app.Blueprint;
import dev.holdfast.runtime.codec.SchemaConflictException;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.turn.Event;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import dev.holdfast.runtime.turn.WaitingObjects;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A shard's calls to destinations that this jar lacks and has not retired, as after a rollback. It
 * cannot send them, but they may have been answered, so their callers' timers wait for a jar that
 * can. The time-outs run down unasked meanwhile, so under that jar they {@linkplain AnsweredCalls
 * wait for the answers} too. For the loop only, but where a method says otherwise.
 */
public final class ForeignCalls {
  /** With more callers than this, all the shard's timers wait. */
  private static final int CALLERS_MAX = 65_536;

  /** Any more have only the usual wait under the next owner. */
  private static final int NOTES_MAX = 262_144;

  private static final int NOTES_PER_TICK = 64;
  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Set<ObjectAddress> callers = new LinkedHashSet<>();
  private final Set<String> destinations = new TreeSet<>();
  private final ArrayDeque<Noting> unnoted = new ArrayDeque<>();

  private Optional<Long> reportedAtNanos = Optional.empty();

  private ForeignCalls() {}

  /** On a worker, before the shard is served. */
  public static ForeignCalls read(ShardStore store, Blueprint application) {
    Stream<String> names =
        Stream.concat(
            application.destinations().stream().map(Destination::name),
            application.retired().stream());
    var calls = new ForeignCalls();
    // Only the gaps are read, since the known destinations' keys are thick with tombstones.
    Key from = Layout.CALLS;
    for (Key prefix : names.distinct().map(Layout.CALLS::name).sorted().toList()) {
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

  /** Has the callers note their calls, and keeps some of them on the list that an operator sees. */
  public void tick(ObjectHost host, long nowNanos) {
    for (int i = 0; i < NOTES_PER_TICK && !unnoted.isEmpty() && host.tenure().hasRoom(); i++) {
      Noting next = unnoted.remove();
      host.deliver(next.caller, next);
    }
    if (!callers.isEmpty()
        && reportedAtNanos.map(at -> nowNanos - at >= REPORT_NANOS).orElse(true)) {
      reportedAtNanos = Optional.of(nowNanos);
      var why = new SchemaConflictException("this jar has no destination called " + destinations);
      callers.stream()
          .limit(WaitingObjects.OBJECTS_MAX)
          .forEach(caller -> host.waitingObjects().add(caller, why));
    }
  }

  private boolean add(Key key, byte[] value) {
    destinations.add(key.after(Layout.CALLS).text());
    ObjectAddress caller = StoredCall.decode(value).caller();
    callers.add(caller);
    if (unnoted.size() < NOTES_MAX) {
      unnoted.add(new Noting(caller, key));
    }
    return callers.size() <= CALLERS_MAX;
  }

  /** It runs none of the application's code, so nothing keeps it from its work. */
  private record Noting(ObjectAddress caller, Key call) implements Event {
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
