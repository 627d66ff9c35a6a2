package dev.holdfast.runtime.app;

import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.codec.EncoderPool;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Error responses, in the form of RFC 9457 with a {@code code} field. */
public final class Problems {
  private static final List<String> OWN_FIELDS = List.of("status", "code", "detail");

  private static final Map<Refusal, Response> OVERLOADED = new EnumMap<>(Refusal.class);

  static {
    for (Refusal reason : Refusal.values()) {
      String detail = "The request was not run. " + reason.explanation();
      OVERLOADED.put(reason, of(429, "overloaded", detail, Map.of("reason", reason.label())));
    }
  }

  /** The request may or may not take effect. */
  public static final Response UNAVAILABLE =
      of(503, "unavailable", "The request may or may not take effect. Repeat it with its key.");

  /** The object is stopped. An earlier attempt at the request may have taken effect. */
  public static final Response STOPPED =
      of(503, "unavailable", "The object is suspended or quarantined, and waits for an operator.");

  /** The owner's jar routes the request elsewhere. Another attempt at it may have taken effect. */
  public static final Response ROUTE_CHANGED =
      of(503, "unavailable", "Two nodes route this path differently, as during an upgrade.");

  /** The key is taken, perhaps by an earlier form of this very request, which has then run. */
  public static final Response KEY_REUSED =
      of(
          422,
          "key_reused",
          "This Idempotency-Key was used with another method, path, body or caller.");

  /** A handler threw. The reason is for the node's log, and not for clients. */
  public static final Response HANDLER_FAILED =
      of(500, "internal_error", "The request failed, and changed nothing.");

  /** Not a handler's {@code internal_error}, which clients take as final for all attempts. */
  public static final Response NODE_FAILED =
      of(500, "node_error", "The server failed. Its log says why.");

  /** No route has this path. */
  public static final Response NO_ROUTE = of(404, "not_found", "No route has this path.");

  private Problems() {}

  /** Returns 429 {@code overloaded}, which says that the request was not run, and why. */
  public static Response overloaded(Refusal reason) {
    return Objects.requireNonNull(OVERLOADED.get(reason));
  }

  /** Returns the reason in a body that {@link #overloaded} gave, or null for any other body. */
  public static @Nullable Refusal reasonIn(byte[] body) {
    for (Map.Entry<Refusal, Response> refusal : OVERLOADED.entrySet()) {
      if (Arrays.equals(refusal.getValue().body(), body)) {
        return refusal.getKey();
      }
    }
    return null;
  }

  /** Returns 400 {@code bad_request}. */
  public static Response badRequest(String detail) {
    return of(400, "bad_request", detail);
  }

  /** Returns any problem. */
  public static Response of(int status, String code, String detail) {
    return of(status, code, detail, Map.of());
  }

  static Response of(int status, String code, String detail, Map<String, Object> fields) {
    Encoder out = EncoderPool.take().ascii("{\"status\":").decimal(status);
    Json.append(code, out.ascii(",\"code\":"));
    Json.append(detail, out.ascii(",\"detail\":"));
    fields.forEach((name, value) -> {
      if (!OWN_FIELDS.contains(name)) {
        Json.append(value, Json.append(name, out.tag(',')).tag(':'));
      }
    });
    return new Response(status, EncoderPool.finish(out.tag('}')));
  }
}
