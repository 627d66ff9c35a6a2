package dev.holdfast.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Locale;
import java.util.Set;

/**
 * Tells the requests that a browser makes for another site's page from those of the port's own
 * pages. A script can neither set nor remove the headers that say so.
 *
 * @param encrypted whether the port speaks TLS, so that a plain page under its name is not its own
 * @param allowed further origins that count as its own, in lower case
 */
public record Origins(boolean encrypted, Set<String> allowed) {
  /** Whether it names an origin, and that is not one of the port's own. */
  public boolean isForeign(HttpHeaders headers) {
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin == null || allowed.contains(origin.toLowerCase(Locale.ROOT))) {
      return false;
    }
    // The browser's own word holds behind a proxy that changes Host, but it is not always given.
    String site = headers.get("sec-fetch-site");
    if (site != null) {
      return !site.equals("same-origin");
    }
    String host = headers.get(HttpHeaderNames.HOST, "");
    return !origin.equalsIgnoreCase("https://" + host)
        && (encrypted || !origin.equalsIgnoreCase("http://" + host));
  }

  /** Whether another site's page sent it with credentials that the browser added by itself. */
  boolean isForged(HttpHeaders headers) {
    return (isForeign(headers) || isEmbeddedElsewhere(headers)) && hasVisitorsCredentials(headers);
  }

  /**
   * Whether it may be forged, and nothing in it could show that. Over plain HTTP a browser does not
   * say whose page asks for a script or an image, so only the browser can keep the answer from it.
   */
  boolean mayBeForgedUnseen(HttpHeaders headers) {
    return hasVisitorsCredentials(headers)
        && !headers.contains("sec-fetch-site")
        && !isFromAnAllowedPage(headers);
  }

  private static boolean hasVisitorsCredentials(HttpHeaders headers) {
    return headers.contains(HttpHeaderNames.COOKIE)
        || headers.getAll(HttpHeaderNames.AUTHORIZATION).stream()
            .anyMatch(it -> !it.toLowerCase(Locale.ROOT).startsWith("bearer "));
  }

  /**
   * A script, an image or a frame is asked for with no origin, and yet its page learns of the
   * answer. A link that the visitor follows leaves that page behind.
   */
  private boolean isEmbeddedElsewhere(HttpHeaders headers) {
    String site = headers.get("sec-fetch-site", "none");
    if (site.equals("none")
        || site.equals("same-origin")
        || headers.contains(HttpHeaderNames.ORIGIN)
        || headers.contains("sec-fetch-dest", "document", false)) {
      return false;
    }
    return !isFromAnAllowedPage(headers);
  }

  private boolean isFromAnAllowedPage(HttpHeaders headers) {
    String page = headers.get(HttpHeaderNames.REFERER, "").toLowerCase(Locale.ROOT);
    return allowed.stream().anyMatch(it -> page.startsWith(it + "/"));
  }
}
