package dev.holdfast.server.feed;

import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.server.http.Exchange;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that an authenticator can read of the request that began a watch.
 *
 * @param headers each as "name:value" between line feeds, which takes far less memory than a map
 */
public record WatchRequest(Routed.Upgrade feed, String target, String headers) {

  /** Call it while the exchange is being served. */
  public static WatchRequest of(Routed.Upgrade feed, Exchange exchange) {
    var lines = new StringBuilder("\n");
    exchange.head().headers().names().stream()
        .map(it -> it.toLowerCase(Locale.ROOT))
        .distinct()
        .forEach(it -> lines.append(it).append(':').append(exchange.joinedHeader(it)).append('\n'));
    return new WatchRequest(feed, exchange.target(), lines.toString());
  }

  /** A socket acts in its first caller's name, so no other caller may keep it open. */
  boolean isUpheldBy(Routed verdict) {
    return verdict instanceof Routed.Upgrade again
        && Objects.equals(callerOf(again), callerOf(feed));
  }

  Routed showTo(CallerCheck callerCheck) {
    return callerCheck.admit(feed, HttpMethod.GET.name(), target, this::header);
  }

  int weightBytes() {
    return target.length() + headers.length();
  }

  /** Leaves the credentials out, so that no log can have them. */
  @Override
  public String toString() {
    return "a watch of " + feed.object();
  }

  private static @Nullable String callerOf(Routed.Upgrade route) {
    return route instanceof Routed.ToSocket socket ? socket.handshake().caller() : null;
  }

  @Nullable String header(String name) {
    String start = "\n" + name.toLowerCase(Locale.ROOT) + ":";
    int at = headers.indexOf(start);
    return at < 0 ? null : headers.substring(at + start.length(), headers.indexOf('\n', at + 1));
  }
}
