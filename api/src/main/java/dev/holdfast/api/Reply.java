package dev.holdfast.api;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a request. It reaches the client only once all that it could reveal is saved.
 *
 * <p>A refusal such as "that seat is taken" is a {@link Problem}: an ordinary answer, which keeps
 * whatever the turn changed. Like a success, it is kept under the request's idempotency key.
 */
public sealed interface Reply {
  /** Returns the HTTP status. */
  int status();

  /** Returns 200 with {@code body} as JSON. */
  static Reply ok(Object body) {
    return new Success(200, body);
  }

  /**
   * Returns 200 with a body that is made on another thread, so that a long listing does not hold up
   * the object's other turns. The client gets what it would have got from {@link #ok}.
   *
   * <p>{@code body} may read {@linkplain OrderedMap#snapshot snapshots} and local variables of the
   * handler, and nothing else of the object. It is called within the turn after all if the request
   * is not a GET, or if many others are waiting. If it cannot be begun within half a second, or
   * fails elsewhere, or takes more than two seconds there, the handler is run again and the body is
   * called within that turn. But a body that was stopped for filling the heap gets 500.
   */
  static Reply later(Supplier<?> body) {
    return new Later(body);
  }

  /** Returns 201 with {@code body} as JSON. */
  static Reply created(Object body) {
    return new Success(201, body);
  }

  /** Returns 204. */
  static Reply noContent() {
    return new Success(204, null);
  }

  /** Returns 400 {@code bad_request}. */
  static Problem badRequest(String detail) {
    return problem(400, "bad_request", detail);
  }

  /** Returns 404 {@code not_found}. */
  static Problem notFound(String detail) {
    return problem(404, "not_found", detail);
  }

  /** Returns a refusal with a {@code code} for programs and a {@code detail} for people. */
  static Problem problem(int status, String code, String detail) {
    return new Problem(status, code, detail, Map.of());
  }

  /** A 2xx status, with a body to send as {@code application/json} unless it is null. */
  record Success(int status, @Nullable Object body) implements Reply {
    public Success {
      if (status < 200 || status > 299) {
        throw new IllegalArgumentException("a success has a 2xx status, not " + status);
      }
      if (body != null && (status == 204 || status == 205)) {
        throw new IllegalArgumentException("HTTP allows no body with status " + status);
      }
    }
  }

  /** Status 200, with a body that is yet to be made. See {@link #later}. */
  record Later(Supplier<?> body) implements Reply {
    @Override
    public int status() {
      return 200;
    }
  }

  /**
   * A 4xx status, sent as {@code application/problem+json} (RFC 9457). Four are not allowed. Status
   * 429 is the runtime's own, since it promises the client that no handler ran. HTTP libraries and
   * browsers take 407, 421 and 425 for a proxy's word, and hide the answer or repeat the request.
   */
  record Problem(int status, String code, String detail, Map<String, Object> fields)
      implements Reply {
    public Problem {
      if (status < 400 || status > 499) {
        throw new IllegalArgumentException("a problem has a 4xx status, not " + status);
      }
      if (status == 407 || status == 421 || status == 425 || status == 429) {
        throw new IllegalArgumentException(
            "a handler may not answer " + status + ", which tells HTTP clients that nothing ran");
      }
    }

    /** Returns this problem with one more field in its JSON. */
    public Problem with(String name, Object value) {
      if (fields.isEmpty()) {
        return new Problem(status, code, detail, Collections.singletonMap(name, value));
      }
      var more = new LinkedHashMap<>(fields);
      more.put(name, value);
      return new Problem(status, code, detail, Collections.unmodifiableMap(more));
    }
  }
}
