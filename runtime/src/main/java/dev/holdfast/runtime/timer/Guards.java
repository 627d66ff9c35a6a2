package dev.holdfast.runtime.timer;

import dev.holdfast.api.Call;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.call.CallId;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.ArrayList;
import java.util.List;

/** The calls of which a timer is the time-out, and for which it waits while they are in doubt. */
sealed interface Guards {
  /** All the calls that the timer's object has made at or before a time. */
  record MadeBy(long millis) implements Guards {}

  /** The calls that the author has named, as the texts of their ids. */
  record Named(List<String> calls) implements Guards {
    private static final int CALLS_MAX = 1000;

    static Named of(List<Call> calls, ObjectAddress object) {
      if (calls.size() > CALLS_MAX) {
        throw new IllegalArgumentException("a timer may name at most " + CALLS_MAX + " calls");
      }
      return new Named(calls.stream().map(call -> CallId.textOf(call, object)).toList());
    }
  }

  /** The first number is 0 before a time, and otherwise one more than the ids that follow. */
  static Guards read(Decoder in) {
    int count = in.count();
    if (count == 0) {
      return new MadeBy(in.number());
    }
    var calls = new ArrayList<String>();
    for (int i = 1; i < count; i++) {
      calls.add(in.text());
    }
    return new Named(calls);
  }

  default void write(Encoder out) {
    switch (this) {
      case MadeBy(long millis) -> out.number(0).number(millis);
      case Named(List<String> calls) -> {
        out.number(calls.size() + 1L);
        calls.forEach(out::text);
      }
    }
  }
}
