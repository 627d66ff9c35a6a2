package dev.holdfast.runtime.work.call;

import dev.holdfast.api.Headers;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Reads the {@code Retry-After} of a refusal, which is a number of seconds or a date. */
public final class RetryAfter {
  /** One mistaken header must not stop a call for good, nor the timers that wait for it. */
  static final long MILLIS_MAX = TimeUnit.HOURS.toMillis(1);

  /** The three forms of RFC 9110, section 5.6.7. */
  private static final DateTimeFormatter HTTP_DATE =
      new DateTimeFormatterBuilder()
          .appendPattern("[EEEE, dd-MMM-uu HH:mm:ss 'GMT'][EEE MMM [ ]d HH:mm:ss uuuu]")
          .appendOptional(DateTimeFormatter.RFC_1123_DATE_TIME)
          .toFormatter(Locale.US)
          .withZone(ZoneOffset.UTC);

  private RetryAfter() {}

  /** Returns the time before which the service wants no repeat, or 0 if it names none. */
  public static long notBeforeMillis(Headers headers, long nowMillis) {
    long waitMillis =
        headers.first("retry-after").flatMap(it -> waitMillis(it, headers, nowMillis)).orElse(0L);
    return waitMillis <= 0 ? 0 : nowMillis + Math.min(waitMillis, MILLIS_MAX);
  }

  /** A date is by the service's clock, which its {@code Date} shows. */
  private static Optional<Long> waitMillis(String value, Headers headers, long nowMillis) {
    if (value.matches("[0-9]{1,18}")) {
      return Optional.of(TimeUnit.SECONDS.toMillis(Long.parseLong(value)));
    }
    long sentAtMillis = headers.first("date").flatMap(RetryAfter::millisOf).orElse(nowMillis);
    return millisOf(value).map(it -> it - sentAtMillis);
  }

  private static Optional<Long> millisOf(String date) {
    try {
      return Optional.of(HTTP_DATE.parse(date, Instant::from).toEpochMilli());
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }
}
