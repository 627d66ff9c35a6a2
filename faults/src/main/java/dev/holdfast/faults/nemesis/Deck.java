package dev.holdfast.faults.nemesis;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Deals in random order, but deals every card before any twice, so a short run covers much. */
final class Deck<T> {
  private final List<T> cards;
  private final RandomGenerator random;
  private final List<T> left = new ArrayList<>();

  Deck(List<T> cards, RandomGenerator random) {
    this.cards = cards;
    this.random = random;
  }

  T deal() {
    if (left.isEmpty()) {
      left.addAll(cards);
      Collections.shuffle(left, random);
    }
    return left.removeLast();
  }
}
