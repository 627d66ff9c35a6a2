package dev.holdfast.client;

import org.jspecify.annotations.Nullable;

/** A request to one object, for {@link Holdfast#send}. It is immutable. */
public final class Call<Q, A> {
  final Route<Q, A> route;
  final @Nullable String id;
  final String target;
  final byte[] body;
  final @Nullable String key;
  final boolean repeat;

  Call(
      Route<Q, A> route,
      @Nullable String id,
      String target,
      byte[] body,
      @Nullable String key,
      boolean repeat) {
    this.route = route;
    this.id = id;
    this.target = target;
    this.body = body;
    this.key = key;
    this.repeat = repeat;
  }

  /** Returns this call with a body, which is sent as JSON. */
  public Call<Q, A> with(Q value) {
    return new Call<>(route, id, target, Holdfast.JSON.writeValueAsBytes(value), key, repeat);
  }

  /** Returns this call with one more parameter in its query. */
  public Call<Q, A> query(String name, Object value) {
    String pair =
        (target.contains("?") ? "&" : "?") + Route.encode(name) + "=" + Route.encode(value);
    return new Call<>(route, id, target + pair, body, key, repeat);
  }

  /** Returns this call under a new key of your own, which you can store before you send it. */
  public Call<Q, A> key(String newKey) {
    return new Call<>(route, id, target, body, newKey, false);
  }

  /**
   * Returns this call as a repeat of one that may have been sent under {@code oldKey}. Within an
   * hour of that one, the two together take effect at most once.
   */
  public Call<Q, A> repeating(String oldKey) {
    return new Call<>(route, id, target, body, oldKey, true);
  }

  @Override
  public String toString() {
    return route.method() + " " + target;
  }
}
