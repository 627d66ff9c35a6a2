package dev.holdfast.runtime.call;

import dev.holdfast.api.Call;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.Turn;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names a call to timers and operators, and says where it is stored. Timers and authors store its
 * text, such as {@code payments:show:charges:3:k2x9-17}, so that can never change.
 */
public record CallId(OutboxName outbox, long tenure, long series, long number) {
  private static final Pattern TEXT =
      Pattern.compile("([\\w.:-]{1,400}):(\\d{1,19}):([0-9a-z]{1,13})-(\\d{1,19})");

  /** Reads what {@link #toString} wrote, and is empty for any other text. */
  public static Optional<CallId> parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new CallId(
              new OutboxName(parts.group(1)),
              Long.parseLong(parts.group(2)),
              Long.parseUnsignedLong(parts.group(3), Character.MAX_RADIX),
              Long.parseLong(parts.group(4))));
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }

  /** Returns the text of the id in an author's handle, which must be one of {@code caller}'s. */
  public static String textOf(Call call, ObjectAddress caller) {
    String owner = caller + " ";
    if (!call.id().startsWith(owner)) {
      throw new IllegalArgumentException(caller + " did not start the call " + call.id());
    }
    return call.id().substring(owner.length());
  }

  static CallId of(Key row, StoredCall call) {
    Decoder in = row.after(Layout.CALLS);
    return new CallId(
        new OutboxName(in.text()), Key.readNumber(in), call.series(), Key.readNumber(in));
  }

  /** Returns the key with which the call that was started under this id is sent. */
  public String idempotencyKey() {
    return StoredCall.idempotencyKey(series, number);
  }

  Call handleFor(ObjectAddress caller) {
    return new Call(caller + " " + this);
  }

  Key row() {
    return outbox.prefix().number(tenure).number(number);
  }

  /** Within a turn: returns the call, if it is in its outbox and is this object's. */
  @Nullable StoredCall find(Turn turn) {
    byte[] stored = turn.state().get(row());
    StoredCall call = stored == null ? null : StoredCall.decode(stored);
    return call != null && call.series() == series && call.caller().equals(turn.address())
        ? call
        : null;
  }

  @Override
  public String toString() {
    return outbox.text() + ":" + tenure + ":" + idempotencyKey();
  }
}
