package dev.holdfast.runtime.serving.feed;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * An object's code for one feed's view.
 *
 * @param exists whether {@code view} would give one, which may be cheaper to say than to make it
 */
public record ViewSource<V>(BooleanSupplier exists, Supplier<Optional<V>> view) {
  /** For code that can tell whether there is a view only by making it. */
  public static <V> ViewSource<V> of(Supplier<Optional<V>> view) {
    return new ViewSource<>(() -> view.get().isPresent(), view);
  }

  /** For code that can tell without. */
  public static <V> ViewSource<V> of(BooleanSupplier exists, Supplier<V> view) {
    return new ViewSource<>(
        exists, () -> exists.getAsBoolean() ? Optional.of(view.get()) : Optional.empty());
  }
}
