package dev.holdfast.runtime.legacy;

import dev.holdfast.replication.wire.Wtf8;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.parking.Notice;
import dev.holdfast.runtime.state.Key;

/**
 * Converts the notices of data formats 1 to 5. Those of timers and answers are made anew as their
 * events are converted, which must come first.
 */
public final class FormerNotices implements Converter {
  /** Object, name of the event: the notice. */
  private static final Key PREFIX = Index.START.tag(6);

  /** Returns why an event was parked. Early releases spelled the names of some timers otherwise. */
  public static String failureOf(ObjectAddress object, Label event, Conversion from) {
    byte[] stored = from.get(PREFIX.address(object).raw(Wtf8.encode(event.name())));
    return stored == null ? "An earlier release parked it." : Notice.decode(stored).failure();
  }

  /** Stores a notice as part of a conversion. */
  public static void write(ObjectAddress object, Notice notice, Conversion into) {
    into.write(object, Notice.keyOf(notice.label().name()), notice.encode());
  }

  @Override
  public Key prefix() {
    return PREFIX;
  }

  @Override
  public boolean convert(Key key, byte[] value, Conversion into) {
    Notice notice = Notice.decode(value);
    if (notice.kind() == Notice.Kind.MESSAGE) {
      write(ObjectAddress.read(key.after(PREFIX)), notice, into);
    }
    return true;
  }
}
