package dev.holdfast.runtime.legacy;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Trace;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.Schedule;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.work.call.LaneName;
import dev.holdfast.runtime.work.call.ParkedAnswers;
import dev.holdfast.runtime.work.call.StoredCall;
import dev.holdfast.runtime.work.call.Trouble;

/** Converts the calls that data formats 1 to 5 kept in their shard's outboxes. */
public final class FormerCalls implements Converter {
  /** Destination, ownership, count: the call. */
  private static final Key PREFIX = Index.START.tag(4);

  private static final int MOVABLE_BYTES_MAX = Ownership.ENTRY_BYTES_MAX / 2;

  private record Former(ObjectAddress caller, String kind, StoredCall call) {
    static Former decode(byte[] stored) {
      var in = new Decoder(stored);
      ObjectAddress caller = ObjectAddress.read(in);
      String[] kindAndLife = in.text().split("#", 2);
      var call =
          new StoredCall(
              kindAndLife.length == 1 ? 0 : Long.parseLong(kindAndLife[1]),
              in.number(),
              in.number(),
              0,
              in.text(),
              new StoredCall.Content(in.bytes(), in.bytes(), in.count(), null),
              Trace.readIfAny(in));
      return new Former(caller, kindAndLife[0], call);
    }
  }

  @Override
  public Key prefix() {
    return PREFIX;
  }

  @Override
  public boolean convert(Key key, byte[] value, Conversion into) {
    var former = Former.decode(value);
    Decoder in = key.after(PREFIX);
    String lane = new LaneName(in.text(), former.kind).text();
    Key number = ItemNumber.read(in).toKey();
    byte[] row = former.call.encode();
    ConvertedQueueSet.change(
        former.caller, into, queueSet -> add(queueSet.lane(Lane.Kind.CALLS, lane), number, row));
    return true;
  }

  /** A call is set aside at its first failure, but no entry has room to move so large a one. */
  private static void add(Lane lane, Key number, byte[] row) {
    if (row.length <= MOVABLE_BYTES_MAX) {
      lane.table(Lane.Table.READY).add(number, row);
    } else {
      lane.table(Lane.Table.ASIDE).add(number, row);
      new Schedule(lane).add(new Schedule.Entry(number, 0, 0, Trouble.NONE.encode()));
    }
  }

  /**
   * E12: makes an open call in doubt of a row that had a call and its parked answer. The row says
   * neither where the call went nor in which ownership it was made.
   */
  public static void convertParked(byte[] value, Conversion into) {
    var in = new Decoder(value);
    var former = Former.decode(in.bytes());
    byte[] trouble = Trouble.parked(in.bytes()).encode();
    var name = new LaneName(LaneName.NO_DESTINATION, former.kind);
    String reason = FormerNotices.failureOf(former.caller, former.call.label(name), into);
    ConvertedQueueSet.change(
        former.caller,
        into,
        queueSet -> {
          Lane lane = queueSet.lane(Lane.Kind.CALLS, name.text());
          var number = new ItemNumber(0, lane.items());
          lane.table(Lane.Table.ASIDE).add(number.toKey(), former.call.encode());
          new Schedule(lane).add(new Schedule.Entry(number.toKey(), 0, 0, trouble).parked());
          FormerNotices.write(
              former.caller, ParkedAnswers.noticeOf(name, number, former.call, reason), into);
        });
  }
}
