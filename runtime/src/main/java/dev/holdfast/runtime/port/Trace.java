package dev.holdfast.runtime.port;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A W3C trace context, passed on as it came. All of it is safe to put in a header or a log.
 *
 * @param high with {@code low}, the id of the whole trace
 * @param span the id of the caller's span
 * @param state the {@code tracestate} header, or empty
 */
public record Trace(long high, long low, long span, byte flags, String state) {
  private static final HexFormat HEX = HexFormat.of();
  private static final int PARENT_LENGTH = 55;
  private static final Pattern PARENT =
      Pattern.compile("(?!ff)[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}");
  private static final Pattern STATE = Pattern.compile("[ -~]{0,512}");

  /** Returns null if {@code parent} is malformed, which is no reason to refuse a request. */
  public static @Nullable Trace parse(String parent, @Nullable String state) {
    // A later version may add fields, and is to be read as far as this one goes.
    boolean ends =
        parent.length() == PARENT_LENGTH
            || (!parent.startsWith("00") && parent.startsWith("-", PARENT_LENGTH));
    if (!ends || !PARENT.matcher(parent).lookingAt()) {
      return null;
    }
    return new Trace(
        HexFormat.fromHexDigitsToLong(parent, 3, 19),
        HexFormat.fromHexDigitsToLong(parent, 19, 35),
        HexFormat.fromHexDigitsToLong(parent, 36, 52),
        (byte) HexFormat.fromHexDigits(parent, 53, 55),
        passable(state));
  }

  /** Reads what {@link #write} wrote. */
  public static Trace read(Decoder in) {
    return new Trace(in.number(), in.number(), in.number(), (byte) in.tag(), passable(in.text()));
  }

  /** Reads a record's optional last field, so that an untraced record has no byte for it. */
  public static @Nullable Trace readIfAny(Decoder in) {
    return in.hasMore() ? read(in) : null;
  }

  /** Writes a trace if there is one, and returns {@code out}. */
  public static Encoder write(@Nullable Trace trace, Encoder out) {
    if (trace != null) {
      out.number(trace.high)
          .number(trace.low)
          .number(trace.span)
          .tag(trace.flags)
          .text(trace.state);
    }
    return out;
  }

  /** Returns the {@code traceparent} header. */
  public String parent() {
    return "00-" + id() + "-" + parentId() + "-" + HEX.toHexDigits(flags);
  }

  /** Returns the id of the whole trace. */
  public String id() {
    return HEX.toHexDigits(high) + HEX.toHexDigits(low);
  }

  /** Returns the id of the caller's span. */
  public String parentId() {
    return HEX.toHexDigits(span);
  }

  /** Returns whether the caller is recording this trace. */
  public boolean isSampled() {
    return (flags & 1) == 1;
  }

  private static String passable(@Nullable String state) {
    return state != null && STATE.matcher(state).matches() ? state : "";
  }
}
