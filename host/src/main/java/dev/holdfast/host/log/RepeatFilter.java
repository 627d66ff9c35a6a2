package dev.holdfast.host.log;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;

/**
 * Lets through only so many warnings and errors of one kind in a minute, because a stranger can
 * cause some of them with every request. A kind is a logger and a message without its arguments, so
 * one flood does not hide other trouble. {@code logback.xml} installs it.
 */
public final class RepeatFilter extends TurboFilter {
  private static final int REPEATS_MAX = 20;
  private static final long PERIOD_NANOS = Duration.ofMinutes(1).toNanos();
  private static final String NOTICE =
      "For up to a minute, no more messages like this are logged: {}";

  /** Further kinds count as one. Code that builds its messages itself makes kinds without end. */
  private static final int KINDS_MAX = 256;

  private static final int FURTHER_KINDS = 0;

  /** By the hash of the kind, since a message may be long. */
  private final Map<Integer, Long> counts = new HashMap<>();

  private long periodBeganNanos = System.nanoTime();

  @Override
  public FilterReply decide(
      @Nullable Marker marker,
      Logger logger,
      Level level,
      @Nullable String format,
      @Nullable Object @Nullable [] arguments,
      @Nullable Throwable thrown) {
    if (!level.isGreaterOrEqual(Level.WARN)
        || !level.isGreaterOrEqual(logger.getEffectiveLevel())
        || format == null
        || format.equals(NOTICE)) {
      return FilterReply.NEUTRAL;
    }
    long count = count(Objects.hash(logger.getName(), format));
    if (count == REPEATS_MAX + 1) {
      logger.warn(NOTICE, format);
    }
    return count > REPEATS_MAX ? FilterReply.DENY : FilterReply.NEUTRAL;
  }

  private synchronized long count(int kind) {
    long now = System.nanoTime();
    if (now - periodBeganNanos >= PERIOD_NANOS) {
      periodBeganNanos = now;
      counts.clear();
    }
    boolean fits = counts.size() < KINDS_MAX || counts.containsKey(kind);
    return counts.merge(fits ? kind : FURTHER_KINDS, 1L, Long::sum);
  }
}
