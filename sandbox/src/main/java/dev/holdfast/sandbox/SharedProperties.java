package dev.holdfast.sandbox;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The system properties that loads have set or cleared. Each load reads its own, so one that sets a
 * property only if it is missing does not rely on an earlier load's. The JDK reads the latest.
 */
final class SharedProperties {
  private static final Map<String, Place<String>> PLACES = new ConcurrentHashMap<>();

  private SharedProperties() {}

  /** Returns what the load saw before. A null clears the property. */
  static synchronized @Nullable String put(
      ApplicationLoader load, String key, @Nullable String value) {
    PLACES.values().removeIf(Place::isEmpty);
    Place<String> place =
        PLACES.computeIfAbsent(key, _ -> new Place<>(System.getProperty(key), it -> show(key, it)));
    String before = place.seenBy(load);
    place.put(load, value);
    return before;
  }

  static @Nullable String get(Supplier<ApplicationLoader> load, String key) {
    Place<String> place = PLACES.get(key);
    return place == null || place.isEmpty() ? System.getProperty(key) : place.seenBy(load.get());
  }

  static void forget(ApplicationLoader load) {
    PLACES.values().forEach(it -> it.remove(load));
  }

  /** Returns the names of all that any load may see. */
  static Set<String> keys() {
    var keys = new HashSet<>(System.getProperties().stringPropertyNames());
    keys.addAll(PLACES.keySet());
    return keys;
  }

  private static void show(String key, @Nullable String value) {
    if (value == null) {
      System.clearProperty(key);
    } else {
      System.setProperty(key, value);
    }
  }
}
