package dev.holdfast.bench.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The latest so many of something, to draw from at random. */
final class Recent<T> {
  private final List<T> items = new ArrayList<>();
  private final int capacity;
  private int oldest;

  Recent(int capacity) {
    this.capacity = capacity;
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  void add(T item) {
    if (items.size() < capacity) {
      items.add(item);
    } else {
      items.set(oldest, item);
      oldest = (oldest + 1) % capacity;
    }
  }

  T draw(SplittableRandom random) {
    return items.get(random.nextInt(items.size()));
  }

  /** Draws one that will not be drawn again. */
  T take(SplittableRandom random) {
    Collections.swap(items, random.nextInt(items.size()), items.size() - 1);
    return items.removeLast();
  }
}
