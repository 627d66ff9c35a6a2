package dev.holdfast.client;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request to one object, for {@link Holdfast#send}. It is immutable. */
public final class Call<Q, A> {
  /** HTTP would trim outer spaces and replace other characters, so that two keys became one. */
  private static final Pattern KEY = Pattern.compile("(?! )[ -~]{1,256}(?<! )");

  final Route<Q, A> route;
  final @Nullable String id;
  final String target;
  final byte[] body;
  final @Nullable String key;

  Call(Route<Q, A> route, @Nullable String id, String target, byte[] body, @Nullable String key) {
    this.route = route;
    this.id = id;
    this.target = target;
    this.body = body;
    this.key = key;
  }

  /**
   * Returns this call with a body, which is sent as JSON. Sets and maps are sorted, so that any
   * process repeats the call with the same bytes. Those that are sequenced keep their own order.
   */
  public Call<Q, A> with(Q value) {
    return new Call<>(route, id, target, Holdfast.JSON.writeValueAsBytes(value), key);
  }

  /** Returns this call with a parameter in its query, in place of any other of that name. */
  public Call<Q, A> query(String name, Object value) {
    String start = Route.encode(name) + "=";
    String[] parts = target.split("\\?", 2);
    List<String> pairs =
        new ArrayList<>(parts.length == 1 ? List.of() : List.of(parts[1].split("&")));
    pairs.removeIf(pair -> pair.startsWith(start));
    pairs.add(start + Route.encode(value));
    return new Call<>(route, id, parts[0] + "?" + String.join("&", pairs), body, key);
  }

  /**
   * Returns this call under an idempotency key of your own, or that of an {@link
   * HoldfastException.OutcomeUnknown}. However often it is sent within an hour, it takes effect at
   * most once, and has one answer. It is never {@link HoldfastException.NotRun}, since the client
   * cannot know what was sent under the key before.
   *
   * @throws IllegalArgumentException unless the key is 1 to 256 printable ASCII characters, with no
   *     space at either end
   */
  public Call<Q, A> key(String ownKey) {
    if (!KEY.matcher(ownKey).matches()) {
      throw new IllegalArgumentException(
          "a key is 1 to 256 printable ASCII characters, with no space at either end: " + ownKey);
    }
    return new Call<>(route, id, target, body, ownKey);
  }

  @Override
  public String toString() {
    return route.method() + " " + target;
  }
}
