package dev.holdfast.runtime.work.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.Backoff;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.Outbox;
import dev.holdfast.runtime.queue.Schedule;
import java.util.ArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds a lane's calls, and moves their rows between its outbox and its schedule of retries. For
 * the object's worker only.
 */
final class CallRows {
  /** A dropped answer is asked for with no longer a pause than so many failures cause. */
  private static final int FAILURES_WHILE_DROPPED_MAX = 4;

  private final Turn turn;
  private final Lane lane;
  private final Caller caller;
  private final Outbox<PendingCall> outbox;
  private final Schedule schedule;

  CallRows(Turn turn, Lane lane, Caller caller, Outbox<PendingCall> outbox) {
    this.turn = turn;
    this.lane = lane;
    this.caller = caller;
    this.outbox = outbox;
    schedule = outbox.schedule();
  }

  /** Returns the open call of this number, whose answer may be parked, or null. */
  @Nullable PendingCall find(ItemNumber number) {
    PendingCall handedOver = outbox.handedOver(number);
    if (handedOver != null) {
      return handedOver;
    }
    byte[] ready = outbox.readyRow(number);
    if (ready != null) {
      return readyCall(number, ready);
    }
    Schedule.Entry entry = schedule.find(number.toKey());
    return entry == null ? null : callOf(entry);
  }

  /** As {@link #find}, but for a call whose answer is parked. */
  @Nullable PendingCall findUnanswered(ItemNumber number) {
    PendingCall call = find(number);
    Schedule.Entry entry = call == null ? null : call.entry();
    return entry != null && entry.isParked() ? null : call;
  }

  PendingCall readyCall(ItemNumber number, byte[] value) {
    return new PendingCall(caller, number, StoredCall.decode(value), null, true);
  }

  void handOver(PendingCall call) {
    Schedule.Entry entry = call.entry();
    if (entry != null) {
      schedule.take(entry);
    }
    outbox.handOver(call);
  }

  /** Has a call leave memory, and come back after a back-off. */
  void backOff(PendingCall attempt, Trouble trouble) {
    int failures = failuresOf(attempt) + 1;
    int counted =
        trouble.expectedBytes() > 0 ? Math.min(failures, FAILURES_WHILE_DROPPED_MAX) : failures;
    if (trouble.thrown() + trouble.unusable() == 0) {
      counted = Math.min(counted, Backoff.failuresWithin(attempt.pauseMillisMax()));
    }
    long dueMillis = outbox.backoff().dueAfter(counted, turn.wallMillis());
    setAside(attempt, entryFor(attempt, adjusted(dueMillis, attempt, trouble), failures, trouble));
  }

  /** A new owner cuts back-offs short, but not the waits that the service has asked for. */
  void sendRetries() {
    long nowMillis = turn.wallMillis();
    long dueByMillis = outbox.backoff().dueBy(nowMillis);
    var early = new ArrayList<Schedule.Entry>();
    schedule.readDue(
        dueByMillis,
        Outbox.PAGE_ROWS,
        entry -> {
          if (!outbox.hasRoomForBacklog(false)) {
            return false;
          }
          PendingCall call = callOf(entry);
          Trouble trouble = Trouble.of(entry).asOf(nowMillis);
          if (nowMillis < Math.min(trouble.notBeforeMillis(), call.stored().deadlineMillis())) {
            schedule.remove(entry);
            early.add(
                entryFor(call, adjusted(dueByMillis, call, trouble), entry.failures(), trouble));
          } else {
            handOver(call);
          }
          return true;
        });
    early.forEach(schedule::add);
  }

  /** Has a call sent again at once, with a clean record. */
  void restart(PendingCall call) {
    setAside(call, entryFor(call, outbox.backoff().dueBy(turn.wallMillis()), 0, Trouble.NONE));
  }

  /** Has a call leave memory for a time, with no further failure on its record. */
  void rest(PendingCall call, long millis) {
    long dueMillis =
        outbox.backoff().beginWait(turn.wallMillis()) + Math.min(millis, Backoff.WAIT_MILLIS_MAX);
    setAside(call, entryFor(call, dueMillis, failuresOf(call), Trouble.of(call.entry())));
  }

  /** Has a call's deadline pass now, and the call come back after a time to be told so. */
  void expire(PendingCall call, Trouble trouble, long millis) {
    long dueMillis =
        outbox.backoff().beginWait(turn.wallMillis()) + Math.min(millis, Backoff.WAIT_MILLIS_MAX);
    setAside(call, entryFor(call, dueMillis, failuresOf(call), trouble));
    lane.table(Lane.Table.ASIDE).replace(call.number().toKey(), call.stored().ended().encode());
  }

  void park(PendingCall call, byte[] answer) {
    setAside(call, entryFor(call, 0, failuresOf(call), Trouble.parked(answer)).parked());
  }

  /** Puts a retry off for as long as the service asks, but never past the call's deadline. */
  private long adjusted(long dueMillis, PendingCall call, Trouble trouble) {
    long nowMillis = turn.wallMillis();
    long leftMillis = call.stored().deadlineMillis() - nowMillis;
    if (leftMillis <= 0) {
      return dueMillis; // Without a back-off, an expiry that cannot be handled would spin.
    }
    long storedNowMillis = outbox.backoff().beginWait(nowMillis);
    long pauseMillis = Math.max(dueMillis - storedNowMillis, trouble.notBeforeMillis() - nowMillis);
    return storedNowMillis + Math.min(pauseMillis, leftMillis);
  }

  private void setAside(PendingCall call, Schedule.Entry entry) {
    if (call.isAside()) {
      outbox.takeBack(call.number());
    } else {
      outbox.setAside(call.number(), Index.START, call.stored().encode());
    }
    schedule.replace(call.entry(), entry);
  }

  private PendingCall callOf(Schedule.Entry entry) {
    byte[] value = Objects.requireNonNull(lane.table(Lane.Table.ASIDE).get(entry.name()));
    ItemNumber number = ItemNumber.read(new Decoder(entry.name().bytes()));
    return new PendingCall(caller, number, StoredCall.decode(value), entry, true);
  }

  private static Schedule.Entry entryFor(
      PendingCall call, long dueMillis, int failures, Trouble trouble) {
    return new Schedule.Entry(call.number().toKey(), dueMillis, failures, trouble.encode());
  }

  private static int failuresOf(PendingCall call) {
    Schedule.Entry entry = call.entry();
    return entry == null ? 0 : entry.failures();
  }
}
