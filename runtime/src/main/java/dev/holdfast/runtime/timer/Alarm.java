package dev.holdfast.runtime.timer;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ObjectState;

/**
 * What an object stores about all of its timers together. Its shard keeps only this in memory, so a
 * timer that is cancelled before it is due never costs the loop anything. An object with no row in
 * {@link Layout#TIMERS} has no alarm.
 *
 * @param atMillis no such row is due earlier
 * @param timers no more rows than this are stored
 * @param cancelled about how many rows from {@code atMillis} on have been deleted before their time
 * @param lastCancelledMillis when the last of those was due
 */
record Alarm(long atMillis, long timers, long cancelled, long lastCancelledMillis) {
  static final long NEVER = Long.MAX_VALUE;
  static final Alarm NONE = new Alarm(NEVER, 0, 0, 0);

  /** The store steps over deleted rows one by one, so a scan looks ahead by about this many. */
  private static final int CANCELLED_PER_SCAN = 1024;

  static Alarm read(ObjectState state) {
    byte[] stored = state.get(Layout.ALARMS);
    return stored == null ? NONE : decode(stored);
  }

  static Alarm decode(byte[] stored) {
    var in = new Decoder(stored);
    return new Alarm(in.number(), in.number(), in.number(), in.number());
  }

  void write(ObjectState state) {
    var out = new Encoder(32).number(atMillis).number(timers);
    state.write(
        Layout.ALARMS,
        timers == 0 ? null : out.number(cancelled).number(lastCancelledMillis).toBytes());
  }

  Alarm withTimer(long dueMillis) {
    return new Alarm(Math.min(atMillis, dueMillis), timers + 1, cancelled, lastCancelledMillis);
  }

  /** Only for a row that is known to have been stored. */
  Alarm withoutTimer(long dueMillis) {
    Invariant.check(timers > 0 && dueMillis >= atMillis, "an alarm does not cover a timer");
    return timers == 1
        ? NONE
        : new Alarm(atMillis, timers - 1, cancelled + 1, Math.max(lastCancelledMillis, dueMillis));
  }

  /** Returns how far a scan for the next timer should go. */
  long horizonMillis(long nowMillis) {
    long from = Math.max(atMillis, nowMillis);
    if (cancelled <= CANCELLED_PER_SCAN || lastCancelledMillis <= from) {
      return NEVER;
    }
    return from
        + 1
        + (long) ((double) (lastCancelledMillis - atMillis) * CANCELLED_PER_SCAN / cancelled);
  }

  /** Returns this alarm once a scan has shown that no row is due before {@code millis}. */
  Alarm postponedTo(long millis) {
    if (millis == NEVER) {
      return NONE;
    }
    double ahead =
        millis >= lastCancelledMillis
            ? 0
            : (double) (lastCancelledMillis - millis) / (lastCancelledMillis - atMillis);
    return new Alarm(millis, timers, (long) (cancelled * ahead), lastCancelledMillis);
  }
}
