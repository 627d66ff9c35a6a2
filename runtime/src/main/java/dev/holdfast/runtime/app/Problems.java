package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.json.Json;
import dev.holdfast.json.JsonShape;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Error responses, in the form of RFC 9457 with a {@code code} field. */
public final class Problems {

  private static final List<String> OWN_FIELDS = List.of("status", "code", "detail");
  private static final byte[] STATUS = "{\"status\":".getBytes(UTF_8);
  private static final byte[] CODE = ",\"code\":".getBytes(UTF_8);
  private static final byte[] DETAIL = ",\"detail\":".getBytes(UTF_8);

  private static final List<Response> REFUSALS =
      Stream.of(Refusal.values())
          .map(it ->
              of(
                  429,
                  "overloaded",
                  "The request was not run. Try again shortly.",
                  Map.of("reason", it.label())))
          .toList();

  /** The request was not run, since this node has no room for it. */
  public static final Response OVERLOADED = overloaded(Refusal.NODE_FULL);

  /** The request may or may not take effect. */
  public static final Response UNAVAILABLE =
      of(503, "unavailable", "The request may or may not take effect. Repeat it with its key.");

  /** The object is stopped. An earlier attempt at the request may have taken effect. */
  public static final Response STOPPED =
      of(503, "unavailable", "The object is suspended or quarantined, and waits for an operator.");

  /** The owner's jar routes the request elsewhere. Another attempt at it may have taken effect. */
  public static final Response ROUTE_CHANGED =
      of(503, "unavailable", "Two nodes route this path differently, as during an upgrade.");

  /** The owner's jar does not know all of a value. Another attempt may have taken effect. */
  public static final Response NEEDS_ANOTHER_JAR =
      of(503, "unavailable", "The object needs another version of the application.");

  /** The key is taken, perhaps by an earlier form of this very request, which has then run. */
  public static final Response KEY_REUSED =
      of(
          422,
          "key_reused",
          "This Idempotency-Key was used with another method, path, body or caller.");

  /** The key is too old to run, and has no answer that is still kept. */
  public static final Response KEY_EXPIRED =
      of(
          412,
          "key_expired",
          "Holdfast-Key-Time is over 50 minutes behind this node's clock, so an earlier attempt may"
              + " have run and been forgotten. Read the object to find out.");

  /** The shard has forgotten keys of this one's date. An earlier attempt may have run. */
  public static final Response KEY_FORGOTTEN =
      of(
          412,
          "key_expired",
          "Keys with the date of this Idempotency-Key have been forgotten, so an earlier attempt"
              + " may have run. Read the object to find out.");

  /** The shard has no room for the date of another key from a fast clock. */
  public static final Response KEY_AHEAD =
      of(
          412,
          "clock_ahead",
          "The date in this Idempotency-Key is over 5 minutes ahead. Date keys by Holdfast-Time.");

  /** A handler threw. The reason is for the node's log, and not for clients. */
  public static final Response HANDLER_FAILED =
      of(500, "internal_error", "The request failed, and changed nothing.");

  /** Not a handler's {@code internal_error}, which clients take as final for all attempts. */
  public static final Response NODE_FAILED =
      of(500, "node_error", "The server failed. Its log says why.");

  /** No route has this path. */
  public static final Response NO_ROUTE = of(404, "not_found", "No route has this path.");

  private Problems() {}

  /** Returns whether an owner refused the key itself, which settles nothing about the request. */
  public static boolean isAboutTheKey(Response response) {
    byte[] body = response.body();
    return Arrays.equals(body, KEY_REUSED.body())
        || Arrays.equals(body, KEY_EXPIRED.body())
        || Arrays.equals(body, KEY_FORGOTTEN.body())
        || Arrays.equals(body, KEY_AHEAD.body());
  }

  /** Returns 400 {@code bad_request}. */
  public static Response badRequest(String detail) {
    return of(400, "bad_request", detail);
  }

  /** Returns the answer to a request that was not run. */
  public static Response overloaded(Refusal reason) {
    return REFUSALS.get(reason.ordinal());
  }

  /** Returns any problem. */
  public static Response of(int status, String code, String detail) {
    return of(status, code, detail, Map.of());
  }

  static Response of(int status, String code, String detail, Map<String, Object> fields) {
    var out = new Encoder(128);
    JsonShape.writeNumber(status, out.raw(STATUS));
    Json.writeValue(code, out.raw(CODE));
    Json.writeValue(detail, out.raw(DETAIL));
    for (Map.Entry<String, Object> field : fields.entrySet()) {
      if (!OWN_FIELDS.contains(field.getKey())) {
        Json.writeValue(field.getKey(), out.tag(','));
        Json.writeValue(field.getValue(), out.tag(':'));
      }
    }
    return new Response(status, out.tag('}').toBytes());
  }

  /** Returns the 413 for a body that has more than so many bytes. */
  public static Response bodyOver(int bytesMax) {
    return of(413, "too_large", "A body may have up to " + bytesMax + " bytes.");
  }
}
