package dev.holdfast.host.security;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The names that an operator vouches for, in the requests that browsers make.
 *
 * @param origins of the pages, besides a node's own, that may use their visitors' cookies
 * @param adminHosts further names of an admin port that has no token
 */
public record WebNames(Set<String> origins, Set<String> adminHosts) {
  public static final WebNames NONE = new WebNames(Set.of(), Set.of());

  private static final String HOST = "[\\w.-]+";

  /** Reads what the flags say, and spells each as a browser would. */
  public static WebNames of(List<String> origins, List<String> adminHosts) {
    return new WebNames(
        origins.stream().map(WebNames::origin).collect(Collectors.toUnmodifiableSet()),
        adminHosts.stream().map(WebNames::host).collect(Collectors.toUnmodifiableSet()));
  }

  private static String origin(String given) {
    String origin = given.strip().toLowerCase(Locale.ROOT).replaceFirst("/$", "");
    if (!origin.matches("[a-z][a-z+.-]*://(" + HOST + "|\\[[0-9a-f:]+])(:[0-9]+)?")) {
      throw new IllegalArgumentException(
          "--allow-origin is like https://shop.example.com, with no path or *, not " + given);
    }
    return origin.replaceFirst("^(http://.*):80$", "$1").replaceFirst("^(https://.*):443$", "$1");
  }

  private static String host(String given) {
    if (!given.strip().matches(HOST)) {
      throw new IllegalArgumentException(
          "--admin-host is a host's name, with no scheme or port, not " + given);
    }
    return given.strip();
  }
}
