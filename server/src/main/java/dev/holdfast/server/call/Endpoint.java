package dev.holdfast.server.call;

import dev.holdfast.replication.wire.PercentEncoding;
import java.net.URI;

/**
 * A destination's URL, taken apart once.
 *
 * @param host a name or an address, without the brackets of IPv6
 * @param authority what the {@code Host} header says
 * @param basePath empty, or a path that does not end in a slash
 */
record Endpoint(Scheme scheme, String host, int port, String authority, String basePath) {
  enum Scheme {
    HTTP,
    /** HTTP/2 if the server offers it in the handshake, and HTTP/1.1 if not. */
    HTTPS,
    /** HTTP/2 without TLS, by prior knowledge. */
    H2C
  }

  static Endpoint of(URI url) {
    Scheme scheme =
        switch (url.getScheme()) {
          case "https" -> Scheme.HTTPS;
          case "h2c" -> Scheme.H2C;
          default -> Scheme.HTTP;
        };
    boolean hasPort = url.getPort() >= 0;
    return new Endpoint(
        scheme,
        url.getHost().replaceAll("^\\[|]$", ""),
        hasPort ? url.getPort() : (scheme == Scheme.HTTPS ? 443 : 80),
        hasPort ? url.getHost() + ":" + url.getPort() : url.getHost(),
        url.getRawPath().replaceAll("/+$", ""));
  }

  /** The request's target. A path may be built from user input, and must not break the request. */
  String target(String path) {
    return PercentEncoding.encode(basePath + path, '#');
  }

  /** {@code text} as a header's value. Different texts stay different. */
  static String headerValue(String text) {
    return PercentEncoding.encode(text);
  }
}
