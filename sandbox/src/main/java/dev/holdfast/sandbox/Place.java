package dev.holdfast.sandbox;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A place in the JDK that holds one value for the whole process, though each load has its own. It
 * shows the latest of a load that has not ended, or else what it held at first.
 */
final class Place<V> {
  private final SequencedMap<ApplicationLoader, @Nullable V> values = new LinkedHashMap<>();
  private final @Nullable V original;
  private final Consumer<@Nullable V> show;

  Place(@Nullable V original, Consumer<@Nullable V> show) {
    this.original = original;
    this.show = show;
  }

  void put(ApplicationLoader load, @Nullable V value) {
    synchronized (this) {
      show.accept(value);
      values.putLast(load, value);
    }
    load.holdings().add(this, () -> remove(load));
  }

  synchronized void remove(ApplicationLoader load) {
    boolean wasShown = !values.isEmpty() && values.lastEntry().getKey().equals(load);
    values.remove(load);
    load.holdings().forget(this);
    if (wasShown) {
      Map.Entry<ApplicationLoader, @Nullable V> latest = values.lastEntry();
      show.accept(latest == null ? original : latest.getValue());
    }
  }

  synchronized @Nullable V of(ApplicationLoader load) {
    return values.get(load);
  }

  /** Returns what a load would find here if it were the only one. */
  synchronized @Nullable V seenBy(ApplicationLoader load) {
    return values.getOrDefault(load, original);
  }

  /** Returns the value of the load that is likeliest to serve. */
  synchronized @Nullable V oldest() {
    return values.isEmpty() ? null : values.firstEntry().getValue();
  }

  synchronized boolean isEmpty() {
    return values.isEmpty();
  }
}
