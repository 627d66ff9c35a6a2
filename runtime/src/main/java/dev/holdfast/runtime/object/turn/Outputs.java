package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.state.Scratch;
import java.util.ArrayList;
import java.util.List;

/** What a turn or a batch has emitted: single outputs, and one list for each {@link Sink}. */
final class Outputs {
  private final List<Output> singles = new ArrayList<>(4);
  private final List<Lot<?>> lots = new ArrayList<>(0);
  private long weightBytes;
  private boolean mayRevealReads;

  private record Lot<T>(Sink<T> sink, List<T> items) {
    void moveTo(Outputs other) {
      if (!items.isEmpty()) {
        moveAll(items, other.itemsFor(sink));
      }
    }

    boolean hurries() {
      return sink.isAwaited(items);
    }

    void release() {
      sink.release(items);
    }
  }

  void add(Output output) {
    singles.add(output);
    weightBytes += output.weightBytes();
    mayRevealReads = true;
  }

  <T> void add(Sink<T> sink, T item, int itemBytes) {
    itemsFor(sink).add(item);
    weightBytes += itemBytes;
    mayRevealReads |= !sink.takesOnlyStoredItems();
  }

  /** Moves everything to the end of {@code other}. */
  void moveTo(Outputs other) {
    moveAll(singles, other.singles);
    for (int i = 0; i < lots.size(); i++) {
      lots.get(i).moveTo(other);
    }
    other.weightBytes += weightBytes;
    other.mayRevealReads |= mayRevealReads;
    weightBytes = 0;
    mayRevealReads = false;
  }

  void clear() {
    Scratch.empty(singles);
    lots.clear();
    weightBytes = 0;
    mayRevealReads = false;
  }

  boolean mayRevealReads() {
    return mayRevealReads;
  }

  boolean awaitsFormerOwners() {
    return singles.contains(Output.AFTER_FORMER_OWNERS);
  }

  boolean hasStoredItems() {
    return !lots.isEmpty() && lots.stream().anyMatch(lot -> lot.sink.takesOnlyStoredItems());
  }

  long weightBytes() {
    return weightBytes;
  }

  /** Returns whether anyone would notice a delay. */
  boolean isAwaited() {
    for (Output output : singles) {
      if (output.isAwaited()) {
        return true;
      }
    }
    for (Lot<?> lot : lots) {
      if (lot.hurries()) {
        return true;
      }
    }
    return false;
  }

  void release() {
    singles.forEach(Output::release);
    lots.forEach(Lot::release);
  }

  @SuppressWarnings("unchecked") // A lot's items have the type of its sink.
  private <T> List<T> itemsFor(Sink<T> sink) {
    for (int i = 0; i < lots.size(); i++) {
      if (lots.get(i).sink == sink) {
        return (List<T>) lots.get(i).items;
      }
    }
    var lot = new Lot<>(sink, new ArrayList<>(4));
    lots.add(lot);
    return lot.items;
  }

  /** {@code addAll} would copy the list first. */
  private static <T> void moveAll(List<T> from, List<T> to) {
    for (int i = 0; i < from.size(); i++) {
      to.add(from.get(i));
    }
    Scratch.empty(from);
  }
}
