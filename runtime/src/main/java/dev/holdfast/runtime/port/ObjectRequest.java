package dev.holdfast.runtime.port;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request that has been matched to an object, and can be sent to its owner.
 *
 * @param target the path and query, as the client sent them
 * @param idempotencyKey the client's key, if it sent one with a request that may write
 * @param mayHaveDuplicates whether other attempts under that key may exist, now or later. They
 *     always may if the key is a client's. If a node made the key up, they do once it has resent
 *     it.
 * @param caller whom the application's authenticator took the client for, if it has one
 * @param details is null unless the route asks for any
 */
public record ObjectRequest(
    ObjectAddress object,
    String method,
    String target,
    byte[] body,
    @Nullable String idempotencyKey,
    boolean mayHaveDuplicates,
    @Nullable String caller,
    @Nullable Trace trace,
    @Nullable RequestDetails details) {

  /** No idempotency key is longer. */
  public static final int KEY_LENGTH_MAX = 256;

  /** The method of a relay's question about a feed, whose name is the target. No route has it. */
  public static final String PROBE = "PROBE";

  /** The method of a request for a page of ids, whose type is the target. No route has it. */
  public static final String LIST = "LIST";

  /** The method of a request that carries a session's inputs. No route has it. */
  public static final String SOCKET = "SOCKET";

  /** A request as it is before anybody has asked who is calling. */
  public ObjectRequest(
      ObjectAddress object,
      String method,
      String target,
      byte[] body,
      @Nullable String idempotencyKey,
      boolean mayHaveDuplicates) {
    this(object, method, target, body, idempotencyKey, mayHaveDuplicates, null, null, null);
  }

  /** Returns whether the request can change nothing, so that running it twice does no harm. */
  public boolean readOnly() {
    return method.equals("GET") || isProbe() || isListing();
  }

  /** Returns whether the request is a relay's, on which all of that node's watchers depend. */
  public boolean isProbe() {
    return method.equals(PROBE);
  }

  /** Returns whether the request asks for a page of ids. */
  public boolean isListing() {
    return method.equals(LIST);
  }

  /** Returns the target without its query. */
  public String path() {
    int mark = target.indexOf('?');
    return mark < 0 ? target : target.substring(0, mark);
  }

  /** Returns this request under a key. */
  public ObjectRequest withKey(String key, boolean mayHaveDuplicates) {
    return new ObjectRequest(
        object, method, target, body, key, mayHaveDuplicates, caller, trace, details);
  }

  /** Returns this request as one from a known caller. */
  public ObjectRequest withCaller(String name) {
    return new ObjectRequest(
        object, method, target, body, idempotencyKey, mayHaveDuplicates, name, trace, details);
  }

  /** Returns this request as part of a trace, or of none. */
  public ObjectRequest withTrace(@Nullable Trace context) {
    return new ObjectRequest(
        object, method, target, body, idempotencyKey, mayHaveDuplicates, caller, context, details);
  }

  /** Returns this request with what its route asks for. */
  public ObjectRequest withDetails(RequestDetails asked) {
    return new ObjectRequest(
        object, method, target, body, idempotencyKey, mayHaveDuplicates, caller, trace, asked);
  }

  /** Returns this request with one more detail, which is for the runtime and no route. */
  public ObjectRequest withDetail(String name, @Nullable String value) {
    var all = new ArrayList<RequestDetails.Detail>(details == null ? List.of() : details.details());
    all.add(new RequestDetails.Detail(name, value));
    return withDetails(new RequestDetails(all));
  }

  /** Returns roughly how much memory the request takes while it waits. */
  public int weightBytes() {
    return 256
        + target.length()
        + body.length
        + (trace == null ? 0 : 1024)
        + (details == null ? 0 : details.weightBytes());
  }
}
