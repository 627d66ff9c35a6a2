package dev.holdfast.server.admin;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.server.http.Exchange;
import dev.holdfast.server.http.Origins;
import dev.holdfast.server.http.Service;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.NetUtil;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Stands before an admin port that has no token. Whoever reaches that port is trusted, but not the
 * web pages that they visit. Such a page either names its own origin, or has had its own host name
 * resolve to this port, and then names that host.
 */
public final class BrowserGuard implements Service {
  private static final Origins OWN_PAGES = new Origins(false, Set.of());
  private static final Response FOREIGN_HOST =
      Problems.of(
          403,
          "foreign_host",
          "Without --tls the admin port answers only to an IP address, localhost and its --host."
              + " Use one of those, or start the node with --admin-host and the name that you"
              + " used.");
  private static final Response FOREIGN_ORIGIN =
      Problems.of(
          403,
          "foreign_origin",
          "Only the console's own page may use the admin port. A proxy in front of it must pass"
              + " Host on unchanged, and --admin-host must name that host.");

  private final Set<String> names;
  private final Service guarded;

  /** {@code names} are those that the port goes by, besides localhost and IP addresses. */
  public BrowserGuard(Collection<String> names, Service guarded) {
    this.names = names.stream().map(it -> it.toLowerCase(Locale.ROOT)).collect(Collectors.toSet());
    this.guarded = guarded;
  }

  @Override
  public void serve(Exchange exchange) {
    String host = exchange.header(HttpHeaderNames.HOST);
    if (HealthProbe.matches(exchange)) {
      guarded.serve(exchange);
    } else if (host != null && !isOwn(host.toLowerCase(Locale.ROOT))) {
      exchange.respond(FOREIGN_HOST);
    } else if (OWN_PAGES.isForeign(exchange.head().headers())) {
      exchange.respond(FOREIGN_ORIGIN);
    } else {
      guarded.serve(exchange);
    }
  }

  private boolean isOwn(String host) {
    String name = host.replaceFirst(":[0-9]*$", "");
    // One word with no port is what a proxy calls its upstream. No site on the web is named so.
    boolean isBareWord = host.indexOf('.') < 0 && host.indexOf(':') < 0;
    return isBareWord
        || name.equals("localhost")
        || names.contains(name)
        || NetUtil.isValidIpV4Address(name)
        || NetUtil.isValidIpV6Address(name);
  }
}
