package dev.holdfast.sandbox;

import java.security.Security;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * As {@link ProcessWide}, for the two methods of {@link Security} that have namesakes in {@link
 * System}. The JDK cannot remove such a property, so it is left an empty text, which no load sees.
 */
public final class SecurityProperties {
  private static final Map<String, Place<String>> PLACES = new ConcurrentHashMap<>();

  private SecurityProperties() {}

  public static void setProperty(String key, String value) {
    PLACES
        .computeIfAbsent(key, _ -> new Place<>(Security.getProperty(key), it -> show(key, it)))
        .put(ProcessWide.callersLoad(), Objects.requireNonNull(value));
  }

  public static @Nullable String getProperty(String key) {
    Place<String> place = PLACES.get(key);
    return place == null ? Security.getProperty(key) : place.seenBy(ProcessWide.callersLoad());
  }

  private static void show(String key, @Nullable String value) {
    Security.setProperty(key, Objects.requireNonNullElse(value, ""));
  }
}
