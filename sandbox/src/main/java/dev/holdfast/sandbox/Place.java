package dev.holdfast.sandbox;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A place in the JDK that holds one value for the whole process, though each load has its own. It
 * shows the latest of a load that has not ended, or else what it held at first.
 */
final class Place<V> {
  private final SequencedMap<ApplicationLoader, @Nullable V> values = new LinkedHashMap<>();
  private final @Nullable V original;
  private final Consumer<@Nullable V> show;
  private volatile boolean isEmpty = true;

  /** A copy of the values, which turns read with no lock. */
  private volatile Map<ApplicationLoader, @Nullable V> published = Map.of();

  Place(@Nullable V original, Consumer<@Nullable V> show) {
    this.original = original;
    this.show = show;
  }

  void put(ApplicationLoader load, @Nullable V value) {
    synchronized (this) {
      isEmpty = false;
      show.accept(value);
      values.putLast(load, value);
      published = new HashMap<>(values);
    }
    load.holdings().add(this, () -> remove(load));
  }

  synchronized void remove(ApplicationLoader load) {
    boolean wasShown = !values.isEmpty() && values.lastEntry().getKey().equals(load);
    values.remove(load);
    published = new HashMap<>(values);
    load.holdings().forget(this);
    if (wasShown) {
      Map.Entry<ApplicationLoader, @Nullable V> latest = values.lastEntry();
      show.accept(latest == null ? original : latest.getValue());
    }
    isEmpty = values.isEmpty();
  }

  synchronized @Nullable V of(ApplicationLoader load) {
    return values.get(load);
  }

  /** Returns what a load would find here if it were the only one. */
  @Nullable V seenBy(ApplicationLoader load) {
    return published.getOrDefault(load, original);
  }

  /** Returns what the calling load must see. Unless a load has set it, the JDK knows best. */
  @Nullable V seenByCaller(Supplier<@Nullable V> jdks) {
    return isEmpty() ? jdks.get() : seenBy(ProcessWide.callersLoad());
  }

  /** The JDK's getters answer {@code question} with what they hold, whichever load is asking. */
  synchronized V askJdk(Supplier<V> question) {
    return question.get();
  }

  /** Returns the value of the load that is likeliest to serve. */
  synchronized @Nullable V oldest() {
    return values.isEmpty() ? null : values.firstEntry().getValue();
  }

  /** It takes no lock, since turns ask it. */
  boolean isEmpty() {
    return isEmpty;
  }
}
