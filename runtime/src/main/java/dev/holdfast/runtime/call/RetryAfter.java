package dev.holdfast.runtime.call;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;

import dev.holdfast.api.Headers;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.concurrent.TimeUnit;

/** Reads the {@code Retry-After} of a refusal, which is a number of seconds or a date. */
final class RetryAfter {
  /** One mistaken header must not stop a call for good, nor the timers that wait for it. */
  private static final long MILLIS_MAX = TimeUnit.HOURS.toMillis(1);

  private RetryAfter() {}

  /** Returns the time before which the service wants no repeat, or 0 if it names none. */
  static long notBeforeMillis(Headers headers, long nowMillis) {
    long waitMillis = headers.first("retry-after").map(it -> waitMillis(it, nowMillis)).orElse(0L);
    return waitMillis <= 0 ? 0 : nowMillis + Math.min(waitMillis, MILLIS_MAX);
  }

  private static long waitMillis(String value, long nowMillis) {
    if (value.matches("[0-9]{1,18}")) {
      return TimeUnit.SECONDS.toMillis(Long.parseLong(value));
    }
    try {
      return RFC_1123_DATE_TIME.parse(value, Instant::from).toEpochMilli() - nowMillis;
    } catch (DateTimeParseException _) {
      return 0;
    }
  }
}
