package dev.holdfast.server.feed;

import dev.holdfast.runtime.app.Doorkeeper;
import dev.holdfast.runtime.app.Routed;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * All that an authenticator can read of the request that began a watch.
 *
 * @param headers each as "name:value" between line feeds, which takes far less memory than a map
 */
record WatchRequest(Routed.Upgrade feed, String target, String headers) {
  static WatchRequest of(Routed.Upgrade feed, HttpRequest head) {
    var lines = new StringBuilder("\n");
    for (var header : head.headers()) {
      lines.append(header.getKey().toLowerCase(Locale.ROOT));
      lines.append(':').append(header.getValue()).append('\n');
    }
    return new WatchRequest(feed, head.uri(), lines.toString());
  }

  Routed showTo(Doorkeeper doorkeeper) {
    return doorkeeper.admit(feed, HttpMethod.GET.name(), target, this::header);
  }

  int weightBytes() {
    return target.length() + headers.length();
  }

  /** Leaves the credentials out, so that no log can have them. */
  @Override
  public String toString() {
    return "a watch of " + feed.object();
  }

  private @Nullable String header(String name) {
    String start = "\n" + name.toLowerCase(Locale.ROOT) + ":";
    int at = headers.indexOf(start);
    return at < 0 ? null : headers.substring(at + start.length(), headers.indexOf('\n', at + 1));
  }
}
