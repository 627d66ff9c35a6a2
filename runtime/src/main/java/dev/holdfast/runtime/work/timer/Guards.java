package dev.holdfast.runtime.work.timer;

import dev.holdfast.api.Call;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.queue.Guarded;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.Schedule;
import java.util.ArrayList;
import java.util.List;

/** The calls of which a timer is the time-out, and for which it waits while they are in doubt. */
public sealed interface Guards {
  /**
   * All the calls that the timer's object has made at or before a time.
   *
   * @param likeliest the last call before the timer was set, whose answer probably cancels it. It
   *     only decides what is repeated first, and is stored last, where earlier releases ignore it.
   */
  record MadeBy(long millis, ItemNumber likeliest) implements Guards {}

  /** The calls that the author has named. */
  record Named(List<ItemNumber> calls) implements Guards {
    private static final int CALLS_MAX = 1000;

    static Named of(List<Call> calls, ObjectQueues queues) {
      if (calls.size() > CALLS_MAX) {
        throw new IllegalArgumentException("a timer may name at most " + CALLS_MAX + " calls");
      }
      if (calls.size() == 1) {
        ItemNumber only = queues.numberOf(calls.getFirst());
        return new Named(only == null ? List.of() : List.of(only));
      }
      var numbers = new ArrayList<ItemNumber>(calls.size());
      for (Call call : calls) {
        ItemNumber number = queues.numberOf(call);
        if (number != null) {
          numbers.add(number);
        }
      }
      return new Named(numbers);
    }

    @Override
    public ItemNumber likeliest() {
      return calls.isEmpty() ? ItemNumber.NONE : calls.getLast();
    }
  }

  /** The first number is 0 before a time, and otherwise one more than the calls that follow. */
  static Guards of(Schedule.Entry timer) {
    var in = new Decoder(timer.detail());
    int count = in.count();
    if (count == 0) {
      return new MadeBy(in.number(), in.hasMore() ? ItemNumber.decode(in) : ItemNumber.NONE);
    }
    var calls = new ArrayList<ItemNumber>();
    for (int i = 1; i < count; i++) {
      calls.add(new ItemNumber(in.number(), in.number()));
    }
    return new Named(calls);
  }

  /** Returns whether one of these calls may be among a lane's attempts. */
  default boolean mayAwait(Guarded lane) {
    if (!(this instanceof Named(List<ItemNumber> calls))) {
      return true;
    }
    for (ItemNumber call : calls) {
      if (lane.mayBeUnderWay(call)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the call that was most likely made along with the timer. */
  ItemNumber likeliest();

  /** Returns those of these calls that may have an unfinished response in a lane. */
  default List<ItemNumber> perhapsUnfinished(Guarded lane) {
    return switch (this) {
      case MadeBy it -> lane.unfinishedMadeBy(it.millis);
      case Named it -> it.calls;
    };
  }

  default byte[] encode() {
    var out = new Encoder(24);
    switch (this) {
      case MadeBy(long millis, ItemNumber likeliest) -> {
        out.number(0).number(millis);
        if (!likeliest.equals(ItemNumber.NONE)) {
          likeliest.encode(out);
        }
      }
      case Named(List<ItemNumber> calls) -> {
        out.number(calls.size() + 1L);
        for (int i = 0; i < calls.size(); i++) {
          calls.get(i).encode(out);
        }
      }
    }
    return out.toBytes();
  }
}
