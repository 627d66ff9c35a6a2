package dev.holdfast.api;

import java.util.function.BiFunction;

/**
 * Declares the HTTP routes of a type of object. Routes are the only way in from outside: no client
 * can reach the handler of a timer, a message or a call.
 *
 * <p>A path is made of literal segments and {@code {parameters}}. Its first parameter is the id of
 * the object, as in {@code /shows/{show}/holds/{hold}}. Any node takes any request and carries it
 * to the object's owner, through a change of owner if need be.
 *
 * <p>A request that changes its object takes effect at most once. If it has an {@code
 * Idempotency-Key} header, a repeat of it gets the first reply and runs nothing, on any node, after
 * any failure, for at least an hour. That holds for every reply, even a refusal or the 500 of a
 * handler that threw, so a client that wants to try again must use a new key. A request whose
 * {@code Holdfast-Key-Time} is over 50 minutes old never runs. It gets 412 unless its key's first
 * reply is still kept.
 *
 * @param <T> the object's class
 */
public interface ObjectType<T> {
  /** Declares a route that only reads. Its handler fails if it changes or sends anything. */
  ObjectType<T> get(String path, BiFunction<T, Request, Reply> handler);

  /** Declares a {@code POST} route. */
  ObjectType<T> post(String path, BiFunction<T, Request, Reply> handler);

  /** Declares a {@code PUT} route. */
  ObjectType<T> put(String path, BiFunction<T, Request, Reply> handler);

  /** Declares a {@code PATCH} route. */
  ObjectType<T> patch(String path, BiFunction<T, Request, Reply> handler);

  /** Declares a {@code DELETE} route. */
  ObjectType<T> delete(String path, BiFunction<T, Request, Reply> handler);

  /**
   * Declares a {@code GET} route that upgrades to a two-way WebSocket. Its handler may write. It
   * returns the socket that it {@linkplain Sockets#accept accepts}, or else a refusal.
   */
  ObjectType<T> socket(String path, BiFunction<T, Request, Reply> handler);

  /**
   * Lets the handler of the route declared just before {@linkplain Request#header read} these
   * headers. No others travel to the object's owner. Holdfast stores none, and a repeat under an
   * idempotency key gets the first reply even if its headers differ.
   */
  ObjectType<T> withHeaders(String... names);

  /** Like {@link #withHeaders}, for the {@linkplain Request#clientAddress client's address}. */
  ObjectType<T> withClientAddress();

  /**
   * Lets a crowd's requests for the {@link #get} route declared just before be answered from a
   * feed's view, on whichever node took them. One question to the owner then serves all the reads
   * that a node had when it asked.
   *
   * <p>Such an answer is as good as a turn's: it shows every write that was answered before the
   * request was sent, and none that may yet be lost. It waits for late timers, and is refused
   * without a majority. That holds only if the feed's changes say all that happens to the view.
   *
   * <p>The route's own handler still answers a lone read, and any read while there is no view, no
   * room for one, or another jar on the owner. So it does if {@code reader} passes, throws or takes
   * two seconds.
   *
   * @param feed a {@linkplain Feed#json JSON feed} that this type {@linkplain Context#publisher
   *     publishes}, or has as a {@linkplain Context#view second view}
   */
  <V> ObjectType<T> fromView(Feed<V, ?> feed, Feed.Reader<V> reader);

  /**
   * Declares a {@code GET} route that upgrades to a WebSocket, on which the client watches a feed
   * that this type {@linkplain Context#publisher publishes}.
   */
  ObjectType<T> watch(String path, Feed<?, ?> feed);

  /**
   * Declares a {@code GET} route that lists the ids of this type's objects that have any state or
   * timer. Its path has no parameter.
   *
   * <p>It answers {@code {"ids":[…],"next":"…"}} with up to {@code ?limit=} ids (1,000 by default
   * and at most), in no useful order. Ask again with {@code ?after=} and that {@code next}, until
   * it is null; a page before the last may be short or empty. An object that exists from the first
   * page to the last is listed exactly once, and one whose making is later lost never is. Objects
   * that come or go meanwhile may be listed or not: the pages are no snapshot.
   */
  ObjectType<T> list(String path);

  /** Declares a {@code POST} route whose handler needs only the {@linkplain Request#body body}. */
  default <B> ObjectType<T> post(String path, Class<B> body, BiFunction<T, B, Reply> handler) {
    return post(path, (object, request) -> handler.apply(object, request.body(body)));
  }

  /** Declares a {@code PUT} route whose handler needs only the {@linkplain Request#body body}. */
  default <B> ObjectType<T> put(String path, Class<B> body, BiFunction<T, B, Reply> handler) {
    return put(path, (object, request) -> handler.apply(object, request.body(body)));
  }
}
