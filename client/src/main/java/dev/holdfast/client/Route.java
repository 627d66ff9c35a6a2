package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of an application's routes, with the types that go in and come out. Keep it as a constant.
 *
 * @param path as the application declares it, such as {@code /auctions/{id}/bids}
 * @param <Q> the request's body, or {@code Void}
 * @param <A> the body of a success, or {@code Void}
 */
public record Route<Q, A>(String method, String path, Class<Q> bodyType, Class<A> answerType) {
  /** Returns a {@code GET} route. */
  public static <A> Route<Void, A> get(String path, Class<A> answer) {
    return new Route<>("GET", path, Void.class, answer);
  }

  /** Returns a {@code POST} route. */
  public static <Q, A> Route<Q, A> post(String path, Class<Q> body, Class<A> answer) {
    return new Route<>("POST", path, body, answer);
  }

  /** Returns a {@code PUT} route. */
  public static <Q, A> Route<Q, A> put(String path, Class<Q> body, Class<A> answer) {
    return new Route<>("PUT", path, body, answer);
  }

  /** Returns a {@code DELETE} route. */
  public static <A> Route<Void, A> delete(String path, Class<A> answer) {
    return new Route<>("DELETE", path, Void.class, answer);
  }

  /** Fills in the path's parameters, of which the first is the object's id. */
  public Call<Q, A> at(Object... parameters) {
    List<String> segments = new ArrayList<>();
    @Nullable String id = null;
    int used = 0;
    for (String segment : path.split("/", -1)) {
      if (!segment.startsWith("{")) {
        segments.add(segment);
      } else if (used++ < parameters.length) {
        segments.add(segmentOf(parameters[used - 1]));
        id = StableNumbers.textOf(parameters[0]);
      }
    }
    if (used != parameters.length) {
      throw new IllegalArgumentException(path + " has " + used + " parameters");
    }
    return new Call<>(this, id, String.join("/", segments), new byte[0], null);
  }

  /** Returns the route as the cluster's map names it. */
  String shape() {
    return method + " " + path.replaceAll("\\{[^}]*}", "{}");
  }

  static String encode(Object value) {
    String text = StableNumbers.textOf(value);
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("half a surrogate pair cannot be sent in " + text);
    }
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** A proxy that tidies paths would drop these segments, and send the call somewhere else. */
  private static String segmentOf(Object parameter) {
    String segment = encode(parameter);
    if (segment.isEmpty() || segment.equals(".") || segment.equals("..")) {
      throw new IllegalArgumentException("a path's parameter cannot be '" + segment + "'");
    }
    return segment;
  }
}
