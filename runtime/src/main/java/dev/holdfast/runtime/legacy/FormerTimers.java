package dev.holdfast.runtime.legacy;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Schedule;
import dev.holdfast.runtime.queue.parking.Notice;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.work.timer.Guards;
import dev.holdfast.runtime.work.timer.TimerId;
import dev.holdfast.runtime.work.timer.TimerLane;

/** Converts the timers that data formats 1 to 5 kept among their object's state. */
public final class FormerTimers {
  private FormerTimers() {}

  /**
   * Converts one timer, given the family and name in its key. It guards all calls made by its time.
   */
  public static void convert(ObjectAddress object, Decoder key, byte[] value, Conversion into) {
    var id = new TimerId(key.text(), Key.readText(key));
    var in = new Decoder(value);
    long dueMillis = in.number();
    byte[] guards = new Guards.MadeBy(dueMillis, ItemNumber.NONE).encode();
    var timer = new Schedule.Entry(id.entryName(), dueMillis, in.count(), guards);
    boolean isParked = timer.failures() >= Notice.Kind.TIMER.throwsUntilParked();
    ConvertedQueueSet.change(
        object,
        into,
        queueSet ->
            new Schedule(TimerLane.laneIn(queueSet)).add(isParked ? timer.parked() : timer));
    if (isParked) {
      String reason = FormerNotices.failureOf(object, id.label(dueMillis), into);
      FormerNotices.write(object, id.notice(dueMillis, reason), into);
    }
  }
}
