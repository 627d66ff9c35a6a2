package dev.holdfast.server.process;

import java.security.Security;

/**
 * How long the JDK remembers what a host name stands for. Its default of 30 s would leave a peer
 * that came back at a new address, as a pod does, out of reach for so long. See
 * journal/ordinary-hosting.md.
 */
public final class NameCache {
  private NameCache() {}

  /** The JDK reads these settings once, so call this before the first look-up. */
  public static void shorten() {
    set("ttl", 1);
    set("negative.ttl", 1);
    // While look-ups fail the last address is used, so a name server's hiccup cuts nobody off.
    set("stale.ttl", 30);
  }

  /** An operator's own system property still wins. */
  private static void set(String name, int seconds) {
    String value = System.getProperty("sun.net.inetaddr." + name, Integer.toString(seconds));
    Security.setProperty("networkaddress.cache." + name, value);
  }
}
