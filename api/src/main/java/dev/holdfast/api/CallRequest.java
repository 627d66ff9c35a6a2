package dev.holdfast.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link HttpCaller} sends. Start from {@link #of}, {@link #get} or {@link #post}.
 *
 * <p>All of it is saved with its turn, so give secrets to the {@linkplain
 * Destination#withCredential destination} instead.
 *
 * @param target the percent-encoded path and query, under the destination's URL
 */
public record CallRequest(
    String method,
    String target,
    Headers headers,
    @Nullable Body body,
    @Nullable Duration deadline) {
  private static final Pattern METHOD = Pattern.compile("(?!CONNECT$)[A-Z-]{1,32}");
  private static final Pattern RESERVED =
      Pattern.compile("accept-encoding|expect|host|idempotency-key|traceparent|tracestate");
  private static final Duration DEADLINE_MAX = Duration.ofDays(365);

  /** A body. It implies a {@code Content-Type}, unless a header gives one. */
  public sealed interface Body {}

  /** A value to send as JSON. */
  public record JsonBody(Object value) implements Body {}

  /** A form, already URL-encoded. */
  public record FormBody(String encoded) implements Body {}

  /** Bytes to send as they are. */
  public record RawBody(byte[] bytes) implements Body {}

  public CallRequest {
    if (!METHOD.matcher(method).matches()) {
      throw new IllegalArgumentException("a call cannot have the method " + method);
    }
    headers.requireSendable(RESERVED);
    if (deadline != null && (!deadline.isPositive() || deadline.compareTo(DEADLINE_MAX) > 0)) {
      throw new IllegalArgumentException("a deadline must be positive, and a year at most");
    }
  }

  /** Returns a request with no headers, body or deadline. The path starts with a slash. */
  public static CallRequest of(String method, String path) {
    return new CallRequest(method, path, Headers.NONE, null, null);
  }

  /** Returns a {@code GET}. */
  public static CallRequest get(String path) {
    return of("GET", path);
  }

  /** Returns a {@code POST}. */
  public static CallRequest post(String path) {
    return of("POST", path);
  }

  /** Returns this request with one more parameter in its query, which this encodes. */
  public CallRequest withQuery(String name, String value) {
    String longer = target + (target.contains("?") ? "&" : "?") + pair(name, value);
    return new CallRequest(method, longer, headers, body, deadline);
  }

  /** Returns this request with {@linkplain Headers#with one more header}. */
  public CallRequest withHeader(String name, String value) {
    return new CallRequest(method, target, headers.with(name, value), body, deadline);
  }

  /** Returns this request with a JSON body. */
  public CallRequest withJson(Object value) {
    return withBody(new JsonBody(Objects.requireNonNull(value)));
  }

  /** Returns this request with one more field in its form, which this encodes. */
  public CallRequest withForm(String name, String value) {
    return body instanceof FormBody(String fields)
        ? new CallRequest(
            method, target, headers, new FormBody(fields + "&" + pair(name, value)), deadline)
        : withBody(new FormBody(pair(name, value)));
  }

  /** Returns this request with a body of any type. */
  public CallRequest withBytes(String contentType, byte[] bytes) {
    return withBody(new RawBody(bytes)).withHeader("Content-Type", contentType);
  }

  /**
   * Returns this request with a time, from the turn that starts it, after which no attempt begins.
   * One that is under way may still bring the answer. Otherwise the call has {@linkplain
   * CallResult.Expired expired}, which its handler learns when the next attempt would have begun.
   * After a change of owner, it learns that only once the destination's time-out and a second have
   * passed as well, since the former owner may still get the answer. An answer of over 32 KiB that
   * cannot be handled at once is parked if under a second is left.
   */
  public CallRequest withDeadline(Duration deadline) {
    return new CallRequest(method, target, headers, body, deadline);
  }

  private CallRequest withBody(Body first) {
    if (body != null) {
      throw new IllegalStateException("the request has a body already");
    }
    return new CallRequest(method, target, headers, first, deadline);
  }

  /** Not every service reads a plus in a query as a space. */
  private static String pair(String name, String value) {
    return (URLEncoder.encode(name, UTF_8) + "=" + URLEncoder.encode(value, UTF_8))
        .replace("+", "%20");
  }
}
