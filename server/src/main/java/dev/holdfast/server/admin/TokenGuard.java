package dev.holdfast.server.admin;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.server.http.Exchange;
import dev.holdfast.server.http.Service;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Stands before the whole admin port, so that a new route is shut unless it is listed here. Code in
 * a node can read its key, so whatever has nodes load a jar takes a member's certificate too.
 */
public final class TokenGuard implements Service {
  /** The console's own files, which say nothing of the cluster. */
  private static final Set<String> OPEN = Console.files().keySet();

  private static final String SCHEME = "Bearer ";
  private static final Response NO_TOKEN =
      Problems.of(401, "unauthorized", "Send the cluster's admin.token as Authorization: Bearer.");

  private static final Response NO_MEMBER =
      Problems.of(
          403, "not_a_member", "A deploy needs a member's identity.pem as well as the token.");

  private final Predicate<String> isToken;
  private final Service guarded;

  public TokenGuard(Predicate<String> isToken, Service guarded) {
    this.isToken = isToken;
    this.guarded = guarded;
  }

  @Override
  public void serve(Exchange exchange) {
    boolean open = exchange.method().equals("GET") && OPEN.contains(exchange.target());
    if (!open && !HealthProbe.matches(exchange) && !hasToken(exchange)) {
      exchange.respond(NO_TOKEN);
    } else if (loadsCode(exchange) && !exchange.isFromMember()) {
      exchange.respond(NO_MEMBER);
    } else {
      guarded.serve(exchange);
    }
  }

  private static boolean loadsCode(Exchange exchange) {
    String path = exchange.path();
    return !exchange.method().equals("GET")
        && (path.startsWith("/jars") || path.startsWith("/deployment"));
  }

  private boolean hasToken(Exchange exchange) {
    String given = exchange.header(HttpHeaderNames.AUTHORIZATION);
    return given != null
        && given.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        && isToken.test(given.substring(SCHEME.length()));
  }
}
