package dev.holdfast.server.http;

import org.jspecify.annotations.Nullable;

/**
 * Where a connection comes from. It decides who waits or makes way, and admits nobody.
 *
 * @param peer the address that it comes from, which cannot be forged
 * @param client whom the peer says that it forwards, or ""
 */
public record Source(String peer, String client) {
  public static final String HEADER = "X-Forwarded-For";

  private static final int ADDRESS_LENGTH_MAX = 64;

  /** Only the last name in {@link #HEADER} is the peer's own word. */
  public static Source of(String peer, @Nullable String header) {
    if (header == null) {
      return new Source(peer, "");
    }
    int start = Math.max(header.lastIndexOf(',') + 1, header.length() - ADDRESS_LENGTH_MAX);
    return new Source(peer, header.substring(start).strip());
  }
}
