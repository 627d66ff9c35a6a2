package dev.holdfast.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a request. It reaches the client only once all that it could reveal is saved.
 *
 * <p>A refusal such as "that seat is taken" is a {@link Problem}: an ordinary answer, which keeps
 * whatever the turn changed. Like a success, it is kept under the request's idempotency key.
 *
 * <p>A reply may have 8 MiB. One that is kept counts among its turn's writes, which may have 4 MiB
 * in all. Beyond either, the turn is rolled back and the client gets 500.
 */
public sealed interface Reply
    permits Reply.Success, Reply.Problem, Reply.Raw, Reply.WithHeaders, PendingReply, Socket {
  /** Returns the HTTP status. */
  int status();

  /**
   * Returns this reply with {@linkplain Headers#with one more header}, which is kept with it under
   * the request's key. A {@code Content-Type}, {@code Cache-Control} or {@code WWW-Authenticate}
   * takes the place of the node's own. No name may begin with {@code Holdfast-}.
   */
  default Reply withHeader(String name, String value) {
    return new WithHeaders(this, Headers.NONE.with(name, value));
  }

  /** Returns 200 with {@code body} as JSON. */
  static Reply ok(Object body) {
    return new Success(200, body);
  }

  /** Returns 201 with {@code body} as JSON. */
  static Reply created(Object body) {
    return new Success(201, body);
  }

  /** Returns 204. */
  static Reply noContent() {
    return new Success(204, null);
  }

  /** Returns 200 with text in UTF-8, of a type such as {@code text/html}. */
  static Reply text(String mediaType, String text) {
    return bytes(200, mediaType + "; charset=utf-8", text.getBytes(UTF_8));
  }

  /** Returns a body of any type, with any status that {@link Raw} allows. */
  static Reply bytes(int status, String contentType, byte[] body) {
    return new Raw(status, body).withHeader("Content-Type", contentType);
  }

  /** Returns a status with no body, such as 304. */
  static Reply empty(int status) {
    return new Raw(status, new byte[0]);
  }

  /** Returns 303, which has a browser {@code GET} a percent-encoded URL or path. */
  static Reply redirect(String location) {
    return empty(303).withHeader("Location", location);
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

  /**
   * A 2xx status, with a body to send as {@code application/json} unless it is null.
   *
   * <p>The turn fails if a record's {@code getX()} or {@code isX()} differs from its component
   * {@code x}, unless {@code @JsonProperty("x")} marks the one to send. So it does if two constants
   * of an enum have one {@code toString()}, or its {@code @JsonCreator} reads that as another
   * value, or if the body holds a type that would not come back as it was, such as a {@code Path}.
   * The guide lists those that do.
   */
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

  /**
   * A 4xx status, sent as {@code application/problem+json} (RFC 9457). Four are not allowed. Status
   * 429 is the runtime's own, since it promises the client that no handler ran. HTTP libraries and
   * browsers take 407, 421 and 425 for a proxy's word, and hide the answer or repeat the request.
   * Status 408 is allowed, but browsers then repeat the request, which is safe only under a key.
   */
  record Problem(int status, String code, String detail, Map<String, Object> fields)
      implements Reply {
    public Problem {
      if (status < 400 || status > 499) {
        throw new IllegalArgumentException("a problem has a 4xx status, not " + status);
      }
      requireUnreserved(status);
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

  /** A body that is sent as it is, with a 2xx or 3xx status, or that of a {@link Problem}. */
  record Raw(int status, byte[] body) implements Reply {
    public Raw {
      if (status < 200 || status > 499) {
        throw new IllegalArgumentException("a reply's status is from 200 to 499, not " + status);
      }
      requireUnreserved(status);
      if (body.length > 0 && (status == 204 || status == 205 || status == 304)) {
        throw new IllegalArgumentException("HTTP allows no body with status " + status);
      }
    }
  }

  /** What {@link #withHeader} returns. */
  record WithHeaders(Reply reply, Headers headers) implements Reply {
    private static final Pattern RESERVED = Pattern.compile("holdfast-.*");

    public WithHeaders {
      if (reply instanceof WithHeaders) {
        throw new IllegalArgumentException("the reply has headers already: use withHeader");
      }
      if (reply instanceof PendingReply) {
        throw new IllegalArgumentException(
            "a pending reply has no headers: give them to its answer");
      }
      headers.requireSendable(RESERVED);
      if (headers.all("content-type").size() > 1) {
        throw new IllegalArgumentException("a reply has only one Content-Type");
      }
    }

    @Override
    public int status() {
      return reply.status();
    }

    @Override
    public Reply withHeader(String name, String value) {
      return new WithHeaders(reply, headers.with(name, value));
    }
  }

  private static void requireUnreserved(int status) {
    if (status == 407 || status == 421 || status == 425 || status == 429) {
      throw new IllegalArgumentException(
          "a handler may not answer " + status + ", which tells HTTP clients that nothing ran");
    }
  }
}
