package dev.holdfast.runtime.work.timer;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.queue.Guarded;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.Schedule;
import dev.holdfast.runtime.state.Key;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A2: one object's timers that have come due while a call that they guard is in doubt. They wait on
 * disk, where they take no memory and no turns, and no request or other timer waits for them.
 *
 * <p>A timer that names its calls is filed under the first that is in doubt. Any other is filed
 * under the time up to which it guards. The turn that ends a call only notes which of those to look
 * at, and later turns bring the timers back a page at a time.
 */
final class BlockedTimers {
  private static final int PAGE_ROWS = 256;
  private static final int PAGE_BYTES = 256 << 10;

  /**
   * Notes the timers that are filed under times. Any other note is a prefix of those under calls.
   */
  private static final Key BY_TIME = Index.START.tag(0);

  private final ObjectQueues queues;
  private final Schedule schedule;
  private final Index byCall;
  private final Index byTime;
  private final BlockingCalls blocking;

  /** Each note's value is the place from which to go on. */
  private final Index notes;

  BlockedTimers(ObjectQueues queues, Lane lane, Schedule schedule) {
    this.queues = queues;
    this.schedule = schedule;
    byCall = lane.table(Lane.Table.BLOCKED_BY_CALL);
    byTime = lane.table(Lane.Table.BLOCKED_BY_TIME);
    blocking = new BlockingCalls(queues.queueSet(), byCall);
    notes = lane.table(Lane.Table.READY);
  }

  /** Files a timer that has just left the schedule, or returns false if it may fire. */
  boolean addIfInDoubt(Schedule.Entry timer) {
    Guards guards = Guards.of(timer);
    Optional<Schedule.Entry> filed =
        switch (guards) {
          case Guards.MadeBy(long millis, ItemNumber likeliest) when awaitsCallsMadeBy(millis) -> {
            var _ = awaits(likeliest);
            yield Optional.of(timer.in(Lane.Table.BLOCKED_BY_TIME, Index.START.number(millis)));
          }
          case Guards.MadeBy _ -> Optional.empty();
          case Guards.Named(List<ItemNumber> calls) ->
              calls.stream().filter(this::awaits).findFirst().map(call -> under(call, timer));
        };
    filed.ifPresentOrElse(
        schedule::add,
        () -> queues.guarded().forEach(it -> it.onTimedOut(guards.likeliest(), timer.dueMillis())));
    return filed.isPresent();
  }

  void free(ItemNumber call) {
    if (blocking.contain(call)) {
      note(call.toKey());
    }
    if (!byTime.isEmpty()) {
      note(BY_TIME);
    }
  }

  void freeAll() {
    if (!byCall.isEmpty() || !byTime.isEmpty()) {
      note(Index.START);
      note(BY_TIME);
    }
  }

  boolean hasFreed() {
    return !notes.isEmpty();
  }

  void bringSomeBack() {
    Index.Row note = notes.firstFrom(Index.START);
    if (note == null) {
      return;
    }
    Key rest =
        note.key().equals(BY_TIME)
            ? bringBackByTime()
            : bringBack(byCall, new Key(note.value()), note.key().tag(0xFF), 2);
    if (rest == null) {
      notes.remove(note.key());
    } else {
      notes.replace(note.key(), rest.bytes());
    }
  }

  private Schedule.Entry under(ItemNumber call, Schedule.Entry timer) {
    blocking.onFiledUnder(call);
    return timer.in(Lane.Table.BLOCKED_BY_CALL, call.toKey());
  }

  private @Nullable Key bringBackByTime() {
    Index.Row first = byTime.firstFrom(Index.START);
    if (first == null || awaitsCallsMadeBy(Key.readNumber(new Decoder(first.key().bytes())))) {
      return null;
    }
    return bringBack(byTime, first.key(), Index.START.number(firstDoubtMillis()), 1);
  }

  /** Returns where to go on, or null if no timer is left in the range. */
  private @Nullable Key bringBack(Index table, Key from, Key to, int numbersInBlocker) {
    Key rest = null;
    long bytes = 0;
    for (Index.Row row : table.scan(from, to, PAGE_ROWS)) {
      var place = new Decoder(row.key().bytes());
      for (int i = 0; i < numbersInBlocker; i++) {
        Key.readNumber(place);
      }
      Schedule.Entry timer = schedule.at(place);
      schedule.replace(timer, timer.in(Lane.Table.WAITING, Index.START));
      rest = row.key().successor();
      bytes += rest.length() + timer.detail().length;
      if (bytes >= PAGE_BYTES) {
        break;
      }
    }
    return rest;
  }

  private void note(Key prefix) {
    if (notes.get(prefix) == null) {
      notes.add(prefix, prefix.bytes());
    }
  }

  /** Returns whether a timer must wait for this call, and hastens the call if so. */
  private boolean awaits(ItemNumber call) {
    for (Guarded lane : queues.guarded()) {
      if (lane.isInDoubt(call)) {
        lane.hasten(call);
        return true;
      }
    }
    return false;
  }

  /** As {@link #awaits}, for any call that was made by then. */
  private boolean awaitsCallsMadeBy(long millis) {
    boolean awaits = false;
    for (Guarded lane : queues.guarded()) {
      if (lane.firstDoubtMillis() <= millis) {
        lane.hastenFirstDoubt();
        awaits = true;
      }
    }
    return awaits;
  }

  private long firstDoubtMillis() {
    long first = Lane.NEVER;
    for (Guarded lane : queues.guarded()) {
      first = Math.min(first, lane.firstDoubtMillis());
    }
    return first;
  }
}
