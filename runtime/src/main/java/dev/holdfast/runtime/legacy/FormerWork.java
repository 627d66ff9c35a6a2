package dev.holdfast.runtime.legacy;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.List;

/** The converters for the calls, messages, timers and parked events of data formats 1 to 5. */
public final class FormerWork {
  private static final int OBJECTS = 1;
  private static final int TIMERS_BY_TIME = 3;
  private static final int CALLS = 4;
  private static final int MESSAGES = 5;

  private FormerWork() {}

  /** They must run in this order, and after {@link FormerObjects}. */
  public static List<Converter> converters() {
    return List.of(
        new FormerCalls(),
        new FormerMessages(),
        new AmongState(),
        new FormerNotices(),
        new Needless(Index.START.tag(TIMERS_BY_TIME)),
        new Needless(Layout.HEAD.tag(TIMERS_BY_TIME)),
        new Needless(Layout.HEAD.tag(CALLS)),
        new Needless(Layout.HEAD.tag(MESSAGES)));
  }

  /** Takes the parts of an object that {@link FormerObjects} has left. */
  private record AmongState() implements Converter {
    @Override
    public Key prefix() {
      return Index.START.tag(OBJECTS);
    }

    @Override
    public boolean convert(Key key, byte[] value, Conversion into) {
      Decoder in = key.after(prefix());
      ObjectAddress object = ObjectAddress.read(in);
      int part = in.tag();
      if (part == 'L') {
        var _ = Key.readNumber(in);
        part = in.tag();
      }
      if (part == 't') {
        FormerTimers.convert(object, in, value, into);
      } else if (part == 'a') {
        FormerCalls.convertParked(value, into);
      }
      // The part o only sorted parked timers by their times.
      return part == 't' || part == 'a' || part == 'o';
    }
  }

  /** Deletes a shard's index, or what described one. */
  private record Needless(Key prefix) implements Converter {
    @Override
    public boolean convert(Key key, byte[] value, Conversion into) {
      return true;
    }
  }
}
