package dev.holdfast.json;

import java.text.DateFormat;
import java.util.Date;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationContext;

/** Reads a date before the year 1, which Jackson writes, but reads only if it may also guess. */
final class EarlyDates {
  private EarlyDates() {}

  /** Returns null unless the text is just how such a date is written, so nothing is guessed. */
  static @Nullable Object read(String text, Class<?> type, DeserializationContext context) {
    if (type != Date.class || !(text.startsWith("-") || text.startsWith("+0000-"))) {
      return null;
    }
    Date date;
    try {
      date = context.parseDate(text);
    } catch (IllegalArgumentException _) {
      return null;
    }
    var format = (DateFormat) context.getConfig().getDateFormat().clone();
    if (!format.format(date).equals(text)) {
      return null;
    }
    return date;
  }
}
