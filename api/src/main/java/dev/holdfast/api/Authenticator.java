package dev.holdfast.api;

import java.util.Optional;

/**
 * Says who is calling. It is asked about every request and every watcher, on the node that the
 * client reached and before any object hears of them. Assets are served without it. A deploy may
 * also ask it about a made-up request without credentials, which never runs.
 *
 * <p>It runs on many threads at once, each with many clients to serve, so it must not block: check
 * a signature, and do not ask a service. Holdfast neither stores nor logs what it reads.
 *
 * <p>A handler learns the answer from {@link Request#caller}, and decides what that caller may do.
 * Two callers may use one idempotency key for different requests. A caller who repeats another's
 * key, path and body gets 422 {@code key_reused}: it must not read the other's reply, and must not
 * run, as it may be the same caller under a new name. A watcher is asked about when it connects,
 * and with the same request at least once a minute, so a caller who is no longer known loses the
 * watch. So is a two-way socket, which is also closed if its caller has become another.
 *
 * <p>A request still runs only once if an upgrade adds or removes the authenticator between its
 * attempts. A reply that was kept with none is given to anybody who repeats its key and request. A
 * key that a caller has used gets 422 through a node that has none.
 */
@FunctionalInterface
public interface Authenticator {
  /** No caller's name is longer. */
  int CALLER_LENGTH_MAX = 256;

  /**
   * Returns the caller's name, or nothing to have the request refused with 401 {@code
   * unauthorized}. If it throws, or takes two seconds, the request is refused with 500. Code that
   * never returns, or fills the heap, may be made to throw in any loop. The node first loads the
   * {@link Application} afresh, so no later call meets what that leaves half changed. Nor does one
   * meet what an overflow of its stack leaves. Code that sticks within the JDK cannot be made to
   * throw, and may stop the node.
   */
  Optional<String> callerOf(Knock knock);

  /** A request that is not yet let in. */
  interface Knock {
    /** Returns the HTTP method. */
    String method();

    /** Returns the path as it was sent: without its query, and not percent-decoded. */
    String path();

    /**
     * Returns the id of the object that it is for, unless it is for no single one, as a listing is.
     * A feed has no handler, so this is the place to keep a caller from watching an object.
     */
    Optional<String> objectId();

    /**
     * Returns a header, whose name may be in either case. Its lines are joined, as for a handler.
     */
    Optional<String> header(String name);

    /** Returns a parameter of the query. A browser's WebSocket has only this and its cookies. */
    Optional<String> query(String name);
  }
}
