package dev.holdfast.server.call;

import dev.holdfast.replication.wire.Wtf8;
import java.net.URI;
import java.util.HexFormat;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * A destination's URL, taken apart once.
 *
 * @param host a name or an address, without the brackets of IPv6
 * @param authority what the {@code Host} header says
 * @param basePath gives the newest: empty, or a path that does not end in a slash
 */
record CallEndpoint(
    Scheme scheme, String host, int port, String authority, Supplier<String> basePath) {
  private static final HexFormat HEX = HexFormat.of().withUpperCase();
  private static final Pattern LAST_SLASHES = Pattern.compile("/+$");

  enum Scheme {
    HTTP,
    /** HTTP/2 if the server offers it in the handshake, and HTTP/1.1 if not. */
    HTTPS,
    /** HTTP/2 without TLS, by prior knowledge. */
    H2C
  }

  static CallEndpoint of(URI url) {
    return following(() -> url);
  }

  /** Only the path of {@code newest} may change. */
  static CallEndpoint following(Supplier<URI> newest) {
    URI url = newest.get();
    Scheme scheme =
        switch (url.getScheme()) {
          case "https" -> Scheme.HTTPS;
          case "h2c" -> Scheme.H2C;
          default -> Scheme.HTTP;
        };
    boolean hasPort = url.getPort() >= 0;
    return new CallEndpoint(
        scheme,
        url.getHost().replaceAll("^\\[|]$", ""),
        hasPort ? url.getPort() : (scheme == Scheme.HTTPS ? 443 : 80),
        hasPort ? url.getHost() + ":" + url.getPort() : url.getHost(),
        () -> withoutLastSlashes(newest.get().getRawPath()));
  }

  private static String withoutLastSlashes(String path) {
    return path.endsWith("/") ? LAST_SLASHES.matcher(path).replaceFirst("") : path;
  }

  /** The request's target. A path may be built from user input, and must not break the request. */
  String target(String path) {
    return escape(basePath.get() + path, '#');
  }

  /** {@code text} as a header's value. Different texts stay different. */
  static String headerValue(String text) {
    return escape(text, '%');
  }

  /** Percent-encodes {@code also}, and all that is not visible ASCII. */
  private static String escape(String text, char also) {
    int plain = 0;
    while (plain < text.length() && isPlain(text.charAt(plain), also)) {
      plain++;
    }
    if (plain == text.length()) {
      return text;
    }
    // The JDK would write half a surrogate pair as a question mark, which ends a path.
    var escaped = new StringBuilder();
    for (byte next : Wtf8.encode(text)) {
      if (isPlain(next, also)) {
        escaped.append((char) next);
      } else {
        escaped.append('%').append(HEX.toHexDigits(next));
      }
    }
    return escaped.toString();
  }

  private static boolean isPlain(int character, char except) {
    return character > ' ' && character < 0x7F && character != except;
  }
}
