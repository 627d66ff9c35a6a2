package dev.holdfast.runtime.forward;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A route's attempts that await an answer, by number. Numbers only rise, so none is given twice.
 *
 * <p>An attempt lives in the slot that the low bits of its number name, and a number whose slot is
 * taken is skipped. So a look-up is one read, and one slow attempt does not make the table grow
 * with all those that pass it, as it would a ring.
 */
final class Attempts {
  private static final int SLOTS_MIN = 4;
  private static final long FREE = 0;

  private long[] numbers = new long[SLOTS_MIN];
  private @Nullable Invocation[] invocations = new Invocation[SLOTS_MIN];
  private int size;
  private long newest = FREE;

  /** No attempt in the table has a lower number. */
  private long lowerBound;

  /** Returns the number of the new attempt. */
  long add(Invocation invocation) {
    if (2 * size >= numbers.length) {
      resize(2 * numbers.length);
    }
    do {
      newest++;
    } while (numbers[slotOf(newest)] != FREE);
    if (size++ == 0) {
      lowerBound = newest;
    }
    put(newest, invocation);
    return newest;
  }

  /** Returns null if no such attempt awaits an answer. */
  @Nullable Invocation get(long number) {
    return numbers[slotOf(number)] == number ? invocations[slotOf(number)] : null;
  }

  /** Removes an attempt that is in the table. */
  Invocation remove(long number) {
    Invocation removed = Objects.requireNonNull(get(number));
    numbers[slotOf(number)] = FREE;
    invocations[slotOf(number)] = null;
    size--;
    return removed;
  }

  @Nullable Invocation oldest() {
    return isEmpty() ? null : get(oldestNumber());
  }

  Invocation removeOldest() {
    return remove(oldestNumber());
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Gives back the memory that a backlog took, if the table is empty. */
  void trim() {
    if (isEmpty() && numbers.length > SLOTS_MIN) {
      numbers = new long[SLOTS_MIN];
      invocations = new Invocation[SLOTS_MIN];
    }
  }

  private long oldestNumber() {
    while (lowerBound < newest && numbers[slotOf(lowerBound)] != lowerBound) {
      lowerBound++;
    }
    return lowerBound;
  }

  /** Numbers that differ in their low bits still do with one bit more, so none collide. */
  private void resize(int slots) {
    long[] oldNumbers = numbers;
    @Nullable Invocation[] oldInvocations = invocations;
    numbers = new long[slots];
    invocations = new Invocation[slots];
    for (int i = 0; i < oldNumbers.length; i++) {
      if (oldNumbers[i] != FREE) {
        put(oldNumbers[i], oldInvocations[i]);
      }
    }
  }

  private void put(long number, @Nullable Invocation invocation) {
    numbers[slotOf(number)] = number;
    invocations[slotOf(number)] = invocation;
  }

  private int slotOf(long number) {
    return (int) number & (numbers.length - 1);
  }
}
