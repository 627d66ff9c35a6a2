package dev.holdfast.runtime.queue;

import dev.holdfast.runtime.state.Key;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Taken rows of which only the keys are kept, as of a schedule's entries that are due. */
final class TakenKeys extends Taken {
  private final NavigableSet<Key> keys = new TreeSet<>();

  @Override
  boolean contains(Key key) {
    return keys.contains(key);
  }

  @Override
  Key first() {
    return keys.first();
  }

  boolean add(Key key) {
    boolean isNew = keys.add(key);
    size = keys.size();
    return isNew;
  }

  void remove(Key key) {
    keys.remove(key);
    size = keys.size();
  }
}
