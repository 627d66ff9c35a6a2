package dev.holdfast.server.http;

import java.net.InetAddress;
import java.util.HexFormat;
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
  private static final int NETWORK_BYTES = 8;

  /** Only the last name in {@link #HEADER} is the peer's own word. */
  public static Source of(String peer, @Nullable String header) {
    if (header == null) {
      return new Source(holderOf(peer), "");
    }
    int start = Math.max(header.lastIndexOf(',') + 1, header.length() - ADDRESS_LENGTH_MAX);
    return new Source(holderOf(peer), holderOf(header.substring(start).strip()));
  }

  /** With IPv6 any host has a whole network of 64 bits, so its addresses count as one. */
  private static String holderOf(String address) {
    if (address.indexOf(':') == address.lastIndexOf(':')) {
      return address;
    }
    try {
      byte[] bytes = InetAddress.ofLiteral(address).getAddress();
      return HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, NETWORK_BYTES));
    } catch (IllegalArgumentException _) {
      return address;
    }
  }
}
