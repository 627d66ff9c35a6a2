package dev.holdfast.runtime.guard;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded copy of something that an application threw.
 *
 * <p>The original is never passed on, because it is the application's code too: its {@code
 * toString} may throw, its message may fill the heap, and a logger overflows its stack on a long
 * chain of causes.
 */
public final class ApplicationException extends Exception {
  private static final int TEXT_LENGTH_MAX = 500;
  private static final int FRAMES_MAX = 64;
  private static final int CAUSES_MAX = 8;

  private final String text;

  private ApplicationException(String text, @Nullable ApplicationException cause) {
    super(text, cause, false, true);
    this.text = text;
  }

  /** Returns the failure of code that threw nothing, but broke a rule. */
  public static ApplicationException of(String reason) {
    return new ApplicationException(reason, null);
  }

  static ApplicationException copyOf(Throwable thrown) {
    return copyOf(thrown, CAUSES_MAX);
  }

  /** Returns what the original said of itself, usually its class and its message. */
  @Override
  public String getMessage() {
    return text;
  }

  private static ApplicationException copyOf(Throwable thrown, int causesLeft) {
    Guard.onThrown(thrown);
    String text = orElse(thrown::toString, thrown.getClass().getName());
    Throwable cause = orElse(thrown::getCause, thrown);
    var copy =
        new ApplicationException(
            text.substring(0, Math.min(text.length(), TEXT_LENGTH_MAX)),
            causesLeft == 0 || cause == thrown ? null : copyOf(cause, causesLeft - 1));
    copy.setStackTrace(
        Arrays.stream(orElse(thrown::getStackTrace, new StackTraceElement[0]))
            .limit(FRAMES_MAX)
            .filter(Objects::nonNull)
            .toArray(StackTraceElement[]::new));
    return copy;
  }

  private static <T> T orElse(Supplier<@Nullable T> overridable, T fallback) {
    try {
      return Objects.requireNonNullElse(overridable.get(), fallback);
    } catch (Throwable alsoBroken) {
      return fallback;
    }
  }
}
