package dev.holdfast.server.http;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.request.KeyDates;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a change from running again after its idempotency key has been forgotten. Every attempt
 * names the same time in {@code Holdfast-Key-Time}, and runs only while that is near the {@link
 * KeyClock}. So any two attempts that run are at most 55 minutes apart, however wrong the client's
 * clock is. The rest of a key's hour allows for the nodes' clocks to differ. The owner keeps the
 * time too, so a key is safe even if they differ by more ({@link KeyDates}).
 */
final class KeyTime {
  private static final AsciiString HEADER = AsciiString.cached("holdfast-key-time");
  private static final AsciiString KEY = AsciiString.cached("idempotency-key");
  private static final long BEHIND_MILLIS_MAX = TimeUnit.MINUTES.toMillis(50);
  private static final long AHEAD_MILLIS_MAX = TimeUnit.MINUTES.toMillis(5);

  /** A key's first attempt may run when it is 50 minutes old, and its answer is due for an hour. */
  private static final long KEPT_MILLIS_MAX = TimeUnit.HOURS.toMillis(2);

  private static final Response AHEAD =
      Problems.of(
          412,
          "clock_ahead",
          "Holdfast-Key-Time is over 5 minutes ahead of this node's clock, which is in"
              + " Holdfast-Time.");

  private static final Response MALFORMED =
      Problems.badRequest("Holdfast-Key-Time must be a whole number of milliseconds since 1970.");

  private KeyTime() {}

  /** Returns null if the request may run, as one that names no time always may. */
  static @Nullable Response refusalOf(HttpHeaders headers) {
    OptionalLong time;
    try {
      time = timeIn(headers);
    } catch (NumberFormatException _) {
      return MALFORMED;
    }
    if (time.isEmpty()) {
      return null;
    }
    long millis = time.getAsLong();
    long now = KeyClock.at(System.currentTimeMillis());
    if (millis < now - BEHIND_MILLIS_MAX) {
      return Problems.KEY_EXPIRED;
    }
    return millis > now + AHEAD_MILLIS_MAX ? AHEAD : null;
  }

  /** For a request that is too old to run: returns whether its owner is worth asking. */
  static boolean mayBeKept(HttpHeaders headers) {
    return timeIn(headers).orElseThrow()
        >= KeyClock.at(System.currentTimeMillis()) - KEPT_MILLIS_MAX;
  }

  /** For a request that was not refused: passes on a time that is not in its key's own text. */
  static ObjectRequest dated(ObjectRequest request, HttpHeaders headers) {
    String key = request.idempotencyKey();
    return key == null || !headers.contains(HEADER) || KeyDates.dateOf(key).isPresent()
        ? request
        : KeyDates.dated(request, timeIn(headers).orElseThrow());
  }

  /** The keys that clients make have their time in them too, where no proxy can strip it. */
  private static OptionalLong timeIn(HttpHeaders headers) {
    String time = headers.get(HEADER);
    if (time != null) {
      return OptionalLong.of(Long.parseLong(time));
    }
    String key = headers.get(KEY);
    return key == null ? OptionalLong.empty() : KeyDates.dateOf(key);
  }
}
