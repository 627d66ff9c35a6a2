package dev.holdfast.simulator.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The only source of chance. The system property {@value #SALT} gives every seed other draws, which
 * shows whether a test passes only by the luck of its seed.
 */
public final class Dice {
  private static final String SALT = "holdfast.salt";

  private final SplittableRandom random;
  private final boolean isSteady;

  public Dice(long seed) {
    this(new SplittableRandom(seed + (Long.parseLong(System.getProperty(SALT, "0")) << 32)), false);
  }

  private Dice(SplittableRandom random, boolean isSteady) {
    this.random = random;
    this.isSteady = isSteady;
  }

  /** Dice for another part, so that its draws do not shift anyone else's. */
  public Dice fork() {
    return new Dice(random.split(), isSteady);
  }

  /** Dice by which everything takes just its typical time, so that a story can count exactly. */
  public Dice steady() {
    return new Dice(random.split(), true);
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  /** Both ends included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** Both ends included. */
  public long between(long least, long most) {
    return random.nextLong(least, most + 1);
  }

  /** Each order of magnitude is as likely as any other, so that short and long both come up. */
  public long scaled(long least, long most) {
    return (long)
        (least * StrictMath.pow((double) most / least, isSteady ? 0.5 : random.nextDouble()));
  }

  /** From half of {@code typical} to twice as much, and once in a while ten times more. */
  public long around(long typical) {
    if (isSteady) {
      return typical;
    }
    long drawn = between(typical / 2, typical * 2);
    return random.nextInt(64) == 0 ? drawn * 10 : drawn;
  }

  /** For the code under test. */
  public RandomGenerator generator() {
    return random.split();
  }

  public <T> T pick(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  public <T> List<T> shuffled(List<T> items) {
    var copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }
}
