package dev.holdfast.server.admin;

import dev.holdfast.server.http.Exchange;
import java.util.Set;

/** A load balancer's probe. It has no token, comes under any name, and learns nothing private. */
final class HealthProbe {
  private static final Set<String> TARGETS = Set.of("/health/ready", "/health/spare");

  /** HAProxy sends {@code OPTIONS} unless it is told otherwise. */
  private static final Set<String> METHODS = Set.of("GET", "OPTIONS");

  private HealthProbe() {}

  static boolean matches(Exchange exchange) {
    return METHODS.contains(exchange.method()) && TARGETS.contains(exchange.target());
  }
}
