package dev.holdfast.simulator.core;

import dev.holdfast.replication.cluster.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What happened in one simulation: as counts, as a fingerprint and, if anyone listens, in words.
 */
public final class Story {
  private final Scheduler scheduler;
  private final @Nullable Consumer<String> reader;
  private final boolean detailed;
  private final long[] counts = new long[Moment.values().length];
  private final List<BiConsumer<Moment, NodeId>> listeners = new ArrayList<>();
  private long fingerprint;

  public Story(Scheduler scheduler, @Nullable Consumer<String> reader, boolean detailed) {
    this.detailed = detailed;
    this.scheduler = scheduler;
    this.reader = reader;
  }

  /** Words cost nothing unless they are read, so {@code what} must have no effects. */
  public void tell(Object who, Supplier<String> what) {
    if (reader != null) {
      double seconds = scheduler.now() / 1e9;
      reader.accept(String.format(Locale.ROOT, "%10.6f %-11s %s", seconds, who, what.get()));
    }
  }

  /** For what would drown the story, such as each frame. */
  public void whisper(Object who, Supplier<String> what) {
    if (detailed) {
      tell(who, what);
    }
  }

  public void reach(Moment moment, NodeId where, Supplier<String> detail) {
    tell(where, () -> moment.words() + ": " + detail.get());
    note(moment, where);
  }

  /** Like {@link #reach}, for what is too common to tell. */
  public void note(Moment moment, NodeId where) {
    count(moment);
    listeners.forEach(listener -> listener.accept(moment, where));
  }

  public void count(Moment moment) {
    counts[moment.ordinal()]++;
  }

  public long countOf(Moment moment) {
    return counts[moment.ordinal()];
  }

  /** The listener is called in the middle of a step, so it should only schedule. */
  public void onMoment(BiConsumer<Moment, NodeId> listener) {
    listeners.add(listener);
  }

  /** Adds bytes that a node has produced, and their time, to the fingerprint. */
  public void absorb(byte[] bytes) {
    fingerprint = (fingerprint ^ Arrays.hashCode(bytes) ^ scheduler.now()) * 0x9E3779B97F4A7C15L;
  }

  /** Two runs with the same fingerprint sent, logged and answered the same at the same times. */
  public long fingerprint() {
    return fingerprint;
  }
}
