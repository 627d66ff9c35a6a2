package dev.holdfast.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP response. The body may be shared, and is never changed.
 *
 * @param moreHeaders whole lines, none of which comes from the client
 * @param given a handler's headers, which take the place of the defaults
 */
public record HttpAnswer(
    int status, String contentType, byte[] body, String moreHeaders, Headers given) {
  private static final int HEAD_BYTES_EXPECTED = 280;
  private static final String SUCCESS_MARK = "holdfast-success: final\r\n";
  private static final String RESOURCE_POLICY = "cross-origin-resource-policy";
  private static final byte[][] STATUS_LINES =
      IntStream.range(0, 600).mapToObj(HttpAnswer::statusLine).toArray(byte[][]::new);

  public HttpAnswer(int status, String contentType, byte[] body) {
    this(status, contentType, body, "");
  }

  public HttpAnswer(int status, String contentType, byte[] body, String moreHeaders) {
    this(status, contentType, body, moreHeaders, Headers.NONE);
  }

  /** Returns 405, for a path that takes only the {@code allowed} methods. */
  public static HttpAnswer wrongMethod(List<String> allowed) {
    String methods = listOf(allowed);
    Response problem = Problems.of(405, "method_not_allowed", "This path takes " + methods + ".");
    return new HttpAnswer(405, problem.contentType(), problem.body(), "allow: " + methods + "\r\n");
  }

  /** Answers {@code OPTIONS}, for a path that takes the {@code allowed} methods. */
  static HttpAnswer options(List<String> allowed) {
    return new HttpAnswer(200, "", RequestReader.NO_BODY, "allow: " + listOf(allowed) + "\r\n");
  }

  public static HttpAnswer of(Response response) {
    return new HttpAnswer(response.status(), response.contentType(), response.body());
  }

  /** Returns a success, marked so that a client can tell it from a proxy's own page. */
  static HttpAnswer success(int status, String contentType, byte[] body) {
    return new HttpAnswer(status, contentType, body, SUCCESS_MARK);
  }

  /**
   * Returns the answer to a request that was carried to its object. The object's own refusals are
   * marked, because only they are kept under the request's key. A 401 or 404 from anywhere else may
   * be the answer to the duplicate of a request that has run. So may a refusal of its key.
   */
  static HttpAnswer fromOwner(Response response) {
    if (response.status() < 400) {
      return marked(response, SUCCESS_MARK);
    }
    boolean refused = !response.retryable() && !Problems.isAboutTheKey(response);
    return marked(response, refused ? "holdfast-refusal: final\r\n" : "");
  }

  private static HttpAnswer marked(Response response, String mark) {
    return new HttpAnswer(
        response.status(), response.contentType(), response.body(), mark, response.headers());
  }

  boolean isRedirect() {
    return status / 100 == 3 && status != 304;
  }

  /**
   * A browser hides a redirect's headers from a script, and so its mark. One that asks gets the
   * status in a header, in an answer that no cache may show to others.
   */
  HttpAnswer visibleToScripts() {
    String more = moreHeaders + "holdfast-status: " + status + "\r\n";
    return new HttpAnswer(
        200,
        contentType,
        body,
        lacks("cache-control") ? more : more + "cache-control: no-store\r\n",
        given);
  }

  int sizeBytes() {
    return body.length + given.sizeBytes();
  }

  /** Names the cluster in an error, so that a client can tell it from another server's. */
  public HttpAnswer signedBy(@Nullable String cluster) {
    return cluster == null || status < 400 ? this : with("holdfast-answered-by: " + cluster);
  }

  /**
   * Has a browser keep it from other origins' pages, unless its handler has said who may see it.
   */
  HttpAnswer forOwnOrigin() {
    return lacks(RESOURCE_POLICY) ? with(RESOURCE_POLICY + ": same-origin") : this;
  }

  private HttpAnswer with(String header) {
    return new HttpAnswer(status, contentType, body, moreHeaders + header + "\r\n", given);
  }

  /** What the head says about the connection. */
  enum Persistence {
    IMPLIED(""),
    KEEP_ALIVE("connection: keep-alive\r\n"),
    CLOSE("connection: close\r\n");

    private final String header;

    Persistence(String header) {
      this.header = header;
    }
  }

  /** Encodes the last thing to be said on a connection that has left the HTTP server. */
  public ByteBuf encodeAsLast(ByteBufAllocator allocator) {
    return encode(allocator, Persistence.CLOSE, false);
  }

  /** Only {@link Headers} can hold what a client sent, and they have no line breaks to escape. */
  ByteBuf encode(ByteBufAllocator allocator, Persistence persistence, boolean headOnly) {
    ByteBuf out = allocator.ioBuffer(HEAD_BYTES_EXPECTED + body.length);
    var headers =
        new StringBuilder(HEAD_BYTES_EXPECTED).append(persistence.header).append(moreHeaders);
    if (!given.isEmpty()) {
      given
          .fields()
          .forEach(it -> headers.append(it.name()).append(": ").append(it.value()).append("\r\n"));
    }
    long nowMillis = System.currentTimeMillis();
    // An answer that a cache kept would hide later writes, and browsers keep a 410 for good.
    if (lacks("cache-control")) {
      headers.append("cache-control: no-store\r\n");
      // Clients date their keys by this (see KeyTime), so it must never come from a cache. A proxy
      // would replace a Date with its own.
      headers.append("holdfast-time: ").append(KeyClock.at(nowMillis)).append("\r\n");
    }
    if (lacks("date")) {
      headers.append(DateHeader.at(nowMillis));
    }
    // A client reads no body after these, so any bytes would pass for its next answer.
    boolean endsWithHead = status == 204 || status == 304;
    int length = endsWithHead || status == 205 ? 0 : body.length;
    if (length > 0 && lacks("content-type")) {
      headers.append("content-type: ").append(contentType).append("\r\n");
    }
    if (!endsWithHead) {
      headers.append("content-length: ").append(length).append("\r\n");
    }
    if (status == 429 || status == 503) {
      headers.append("retry-after: 1\r\n");
    } else if (status == 401 && lacks("www-authenticate")) {
      headers.append("www-authenticate: Bearer\r\n");
    }
    out.writeBytes(STATUS_LINES[status]);
    out.writeBytes(headers.append("\r\n").toString().getBytes(US_ASCII));
    return headOnly ? out : out.writeBytes(body, 0, length);
  }

  private boolean lacks(String header) {
    return given.isEmpty() || given.first(header).isEmpty();
  }

  private static String listOf(List<String> methods) {
    var all = new TreeSet<>(methods);
    if (all.contains("GET")) {
      all.add("HEAD");
    }
    return String.join(", ", all);
  }

  private static byte[] statusLine(int status) {
    return ("HTTP/1.1 " + HttpResponseStatus.valueOf(status) + "\r\n").getBytes(US_ASCII);
  }
}
