package dev.holdfast.runtime.state;

import dev.holdfast.api.Cell;
import dev.holdfast.api.Counter;

/** A counter, which is a cell of a long, and is {@code start} while that is empty. */
public record StoredCounter(Cell<Long> cell, long start) implements Counter {
  @Override
  public long get() {
    return cell.get().orElse(start);
  }

  @Override
  public long add(long amount) {
    long sum = Math.addExact(get(), amount);
    cell.set(sum);
    return sum;
  }
}
