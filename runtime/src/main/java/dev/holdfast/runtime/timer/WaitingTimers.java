package dev.holdfast.runtime.timer;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.call.CallId;
import dev.holdfast.runtime.call.ShardCalls;
import dev.holdfast.runtime.call.Verdict;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Rows;
import dev.holdfast.runtime.turn.Turn;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A2: one object's timers that have come due while a call that they guard is in doubt. They leave
 * the shard's index for queues among the object's own keys, so they take no memory and no turns,
 * and no request or timer waits for them. For the object's turns.
 *
 * <p>A timer that names its calls waits in the queue of the first that is in doubt. All others
 * share one queue, in the order of the times up to which they guard. The turn that ends a call adds
 * a <em>wake-up</em> to the index, which moves timers back from the queues a batch at a time. It
 * runs only after that turn has passed the gate, which is when the call ceases to count as doubted.
 */
final class WaitingTimers {
  /** The family of the wake-ups' rows. No author may use this name. */
  static final String WAKE_UPS = "#wake";

  private static final String SHARED_QUEUE = "*";
  private static final int WOKEN_AT_ONCE_MAX = 256;
  private static final int WOKEN_BYTES_MAX = 256 << 10;
  private static final long PAUSE_MILLIS_MIN = 1_000;
  private static final long PAUSE_MILLIS_MAX = 60_000;
  private static final byte[] NOTHING = {};

  private final Turn turn;
  private final ShardTimers timers;
  private final ShardCalls calls;

  /** The prefix of the queues, and by itself the key of the {@link Front}. */
  private final Key root;

  /**
   * It is stored while the shared queue may have timers, and spares all other objects a scan.
   *
   * @param millis no timer in the queue guards up to an earlier time
   * @param lookAtMillis when the last wake-up is due that was set for want of a verdict
   */
  private record Front(long millis, long lookAtMillis) {}

  WaitingTimers(Turn turn, ShardTimers timers, ShardCalls calls) {
    this.turn = turn;
    this.timers = timers;
    this.calls = calls;
    root = turn.life().prefixOf(Layout.Part.TIMER).name("#waiting");
  }

  /** Returns the queue in which a timer that is due must wait, or nothing if it may fire. */
  Optional<String> queueFor(Guards guards) {
    return switch (guards) {
      case Guards.MadeBy(long millis) -> {
        // A timer must not pass earlier ones whose wake-up is still on its way.
        Front front = front();
        boolean waits =
            (front != null && front.millis < millis)
                || calls.ofCallsMadeBy(turn, millis) != Verdict.CLEAR;
        yield waits ? Optional.of(SHARED_QUEUE) : Optional.empty();
      }
      case Guards.Named _ when calls.ofCallsMadeBy(turn, Long.MAX_VALUE) == Verdict.CLEAR ->
          Optional.empty();
      case Guards.Named(List<String> ids) ->
          ids.stream()
              .flatMap(id -> CallId.parse(id).stream())
              .filter(id -> calls.isInDoubt(turn, id))
              .map(CallId::idempotencyKey)
              .findFirst();
    };
  }

  void add(String family, String name, Setting setting) {
    turn.state().write(placeOf(family, name, setting), NOTHING);
    if (setting.guards() instanceof Guards.MadeBy(long millis)) {
      Front front = front();
      if (front == null) {
        save(new Front(millis, 0));
        // The call may have ended in a turn that is still at the gate, and that found no queue.
        wakeAt(turn.wallMillis(), timers.newWakeUpName());
      } else if (millis < front.millis) {
        save(new Front(millis, front.lookAtMillis));
      }
    }
  }

  void remove(String family, String name, Setting setting) {
    turn.state().write(placeOf(family, name, setting), null);
  }

  void onCallEnded(String idempotencyKey, boolean wasInDoubt) {
    Key queue = root.name(idempotencyKey);
    if (front() != null
        || (wasInDoubt && !turn.state().scan(queue, queue.end(), 1).list().isEmpty())) {
      wakeAt(turn.wallMillis(), idempotencyKey);
    }
  }

  /** Runs a wake-up, for the queue of its name and then for the shared one. */
  void wake(String name, long dueMillis) {
    timers.family(turn, WAKE_UPS).writeRow(name, dueMillis, null);
    Key queue = root.name(name);
    if (wakeSome(queue, queue, _ -> true).isPresent() || !wakeShared()) {
      wakeAt(turn.wallMillis(), name);
    }
  }

  /** Returns false if there are more to wake. */
  private boolean wakeShared() {
    Front front = front();
    if (front == null || calls.ofCallsMadeBy(turn, front.millis) == Verdict.IN_DOUBT) {
      return true;
    }
    Key queue = root.name(SHARED_QUEUE);
    OptionalLong next =
        wakeSome(
            queue,
            queue.number(front.millis),
            millis -> calls.ofCallsMadeBy(turn, millis) == Verdict.CLEAR);
    if (next.isEmpty()) {
      turn.state().write(root, null);
      return true;
    }
    long nowMillis = turn.wallMillis();
    long lookAtMillis = front.lookAtMillis;
    Verdict verdict = calls.ofCallsMadeBy(turn, next.getAsLong());
    if (verdict == Verdict.UNKNOWN && lookAtMillis <= nowMillis) {
      long lateMillis = nowMillis - next.getAsLong();
      lookAtMillis = nowMillis + Math.clamp(lateMillis / 2, PAUSE_MILLIS_MIN, PAUSE_MILLIS_MAX);
      wakeAt(lookAtMillis, timers.newWakeUpName());
    }
    save(new Front(next.getAsLong(), lookAtMillis));
    return verdict != Verdict.CLEAR;
  }

  /** Returns a time that no timer left in the queue is before, or nothing if none is left. */
  private OptionalLong wakeSome(Key queue, Key from, LongPredicate isFree) {
    Rows places = turn.state().scan(from, queue.end(), WOKEN_AT_ONCE_MAX);
    long millis = 0;
    long bytes = 0;
    for (var place : places.list()) {
      Decoder in = place.getKey().after(queue);
      millis = Key.readNumber(in);
      if (bytes >= WOKEN_BYTES_MAX || !isFree.test(millis)) {
        return OptionalLong.of(millis);
      }
      turn.state().write(place.getKey(), null);
      bytes += place.getKey().length();
      bytes += timers.family(turn, in.text()).wake(Key.readText(in));
    }
    return places.isFull() ? OptionalLong.of(millis) : OptionalLong.empty();
  }

  private void wakeAt(long millis, String name) {
    timers.family(turn, WAKE_UPS).writeRow(name, millis, NOTHING);
  }

  private Key placeOf(String family, String name, Setting setting) {
    long millis =
        setting.guards() instanceof Guards.MadeBy(long madeBy) ? madeBy : setting.dueMillis();
    return root.name(setting.queue()).number(millis).name(family).text(name);
  }

  private @Nullable Front front() {
    byte[] stored = turn.state().get(root);
    if (stored == null) {
      return null;
    }
    var in = new Decoder(stored);
    return new Front(in.number(), in.number());
  }

  private void save(Front front) {
    turn.state()
        .write(root, new Encoder().number(front.millis).number(front.lookAtMillis).toBytes());
  }
}
