package dev.holdfast.runtime.queue;

import dev.holdfast.api.Call;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.Optional;

/**
 * Names a call to timers and operators. Authors may store its text, such as {@code
 * payments:3:k2x9-17}, so that can never change.
 */
public record CallId(String destination, long series, ItemNumber number) {
  /** Reads what {@link #toString} wrote, and is empty for any other text. */
  public static Optional<CallId> parse(String text) {
    int count = text.lastIndexOf('-') + 1;
    int series = text.lastIndexOf(':', count - 1) + 1;
    int ownership = text.lastIndexOf(':', series - 2) + 1;
    if (ownership == 0) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new CallId(
              text.substring(0, ownership - 1),
              Long.parseUnsignedLong(text, series, count - 1, Character.MAX_RADIX),
              new ItemNumber(
                  Long.parseLong(text, ownership, series - 1, 10),
                  Long.parseLong(text, count, text.length(), 10))));
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }

  /** Reads the id in an author's handle, which must be one of {@code caller}'s. */
  public static Optional<CallId> of(Call call, ObjectAddress caller) {
    String owner = caller.type() + "/" + caller.id() + " ";
    if (!call.id().startsWith(owner)) {
      throw new IllegalArgumentException(caller + " did not start the call " + call.id());
    }
    return parse(call.id().substring(owner.length()));
  }

  /** Returns the text that the handles of a caller's calls have before their counts. */
  public static String handlePrefix(
      ObjectAddress caller, String destination, long series, long ownership) {
    return caller.type() + "/" + caller.id() + " " + prefix(destination, series, ownership);
  }

  @Override
  public String toString() {
    return prefix(destination, series, number.ownership()) + number.count();
  }

  private static String prefix(String destination, long series, long ownership) {
    String seriesText = Long.toUnsignedString(series, Character.MAX_RADIX);
    return destination + ":" + ownership + ":" + seriesText + "-";
  }
}
