package dev.holdfast.bench;

import dev.holdfast.bench.cluster.Event;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads the values of flags. */
final class Flags {
  private static final Pattern DURATION = Pattern.compile("(\\d{1,7})(ms|s|m)");
  private static final Pattern ADDRESS = Pattern.compile("(.+):(\\d{1,5})");
  private static final Pattern EVENT =
      Pattern.compile("(\\w+):([a-z-]+)(?:=([1-9]\\d{0,2}(?:\\.\\d+)?)x?)?(?::(\\w+))?");

  private Flags() {}

  static Duration duration(String text) {
    var parts = match(DURATION, text, "a time such as 200ms, 30s or 5m");
    long count = Long.parseLong(parts.group(1));
    return switch (parts.group(2)) {
      case "ms" -> Duration.ofMillis(count);
      case "s" -> Duration.ofSeconds(count);
      default -> Duration.ofMinutes(count);
    };
  }

  static InetSocketAddress address(String text) {
    var parts = match(ADDRESS, text, "HOST:PORT");
    return new InetSocketAddress(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  static Event event(String text) {
    var parts = match(EVENT, text, "an event such as 20s:kill-owner");
    for (var kind : Event.Kind.values()) {
      if (!kind.label().equals(parts.group(2))) continue;
      boolean hasAmount = parts.group(3) != null;
      boolean needsAmount = kind == Event.Kind.SURGE || kind == Event.Kind.TAKE_CORES;
      if (needsAmount ? !hasAmount : hasAmount && kind != Event.Kind.ADD_NODES) {
        throw new TypeConversionException(
            "'"
                + text
                + "': surge and take-cores need an amount, as in surge=3x, and add-nodes may have"
                + " one");
      }
      double amount = hasAmount ? Double.parseDouble(parts.group(3)) : 1;
      return new Event(
          duration(parts.group(1)),
          kind,
          amount,
          parts.group(4) == null ? null : duration(parts.group(4)));
    }
    var labels = Arrays.stream(Event.Kind.values()).map(Event.Kind::label).toList();
    throw new TypeConversionException("'" + text + "' is none of " + labels);
  }

  private static Matcher match(Pattern pattern, String text, String expected) {
    var matcher = pattern.matcher(text);
    if (!matcher.matches()) throw new TypeConversionException("'" + text + "' is not " + expected);
    return matcher;
  }
}
