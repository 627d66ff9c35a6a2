package dev.holdfast.server.store.buffer;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Steps through a range of keys in several runs at once, and shows the newest row of each key,
 * tombstones included. It merges as it goes, so a reader who stops early pays for little.
 *
 * <p>It is a tournament tree of losers that compares the lengths of common prefixes (Ng and Kakehi,
 * "Merging string sequences by longest common prefixes"). Keys begin with their object's address,
 * and this way that is never read again.
 */
public final class MergingCursor {
  private final Row row = new Row();
  private final List<SortedRun> runs;
  private final byte @Nullable [] to;

  /** The age of the newest run that has deleted a range, or else the number of runs. */
  private final int firstWithRanges;

  /**
   * The winner, whose base is {@link #row}, and then the loser of each match, whose base is the key
   * that beat it. The match at index {@code i} is between the winners of {@code 2i} and {@code 2i +
   * 1}, and each run enters at its age plus the number of runs.
   */
  private final RunCursor[] tree;

  private int sharedBytes;

  /** The runs come newest first. A null {@code to} is past all keys. */
  MergingCursor(List<SortedRun> runs, byte[] from, byte @Nullable [] to) {
    this.runs = runs;
    this.to = to;
    int age = 0;
    while (age < runs.size() && runs.get(age).deleted().isEmpty()) {
      age++;
    }
    firstWithRanges = age;
    row.setKey(0, from, 0, from.length);
    tree = new RunCursor[runs.size()];
    if (tree.length > 0) {
      tree[0] = play(1, from);
    }
  }

  /** Makes a cursor that goes on from where {@code other} is, and leaves that one alone. */
  MergingCursor(MergingCursor other) {
    runs = other.runs;
    to = other.to;
    firstWithRanges = other.firstWithRanges;
    row.setKey(0, other.row.key, 0, other.row.keyLength);
    tree = new RunCursor[runs.size()];
    Arrays.setAll(tree, match -> new RunCursor(other.tree[match]));
  }

  /** Returns the same object each time, which {@link #next} fills. */
  public Row row() {
    return row;
  }

  /** Moves to the next key, or at first to the first, and returns whether there is one. */
  public boolean next() {
    sharedBytes = Integer.MAX_VALUE;
    while (tree.length > 0 && tree[0].common != RunCursor.EXHAUSTED) {
      int age = tree[0].age;
      sharedBytes = Math.min(sharedBytes, tree[0].common);
      tree[0].copyTo(row);
      if (to != null && row.compareKeyTo(to) >= 0) {
        return false;
      }
      do {
        advanceWinner();
      } while (tree[0].isAtBase(row.keyLength));
      if (!isInDeletedRange(row.key, row.keyLength, age)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the length of the prefix that the row's key shares with that of the row before. */
  public int sharedBytes() {
    return sharedBytes;
  }

  /** Returns whether any of the runs has deleted a range that has {@code key}. */
  boolean isInDeletedRange(byte[] key) {
    return isInDeletedRange(key, key.length, runs.size());
  }

  private boolean isInDeletedRange(byte[] key, int length, int age) {
    for (int newer = firstWithRanges; newer < age; newer++) {
      if (runs.get(newer).deleted().contains(key, length)) {
        return true;
      }
    }
    return false;
  }

  /** Plays a match and all those below it for the first time, and returns its winner. */
  private RunCursor play(int match, byte[] from) {
    if (match >= tree.length) {
      int age = match - tree.length;
      return new RunCursor(runs.get(age), age, from);
    }
    RunCursor left = play(2 * match, from);
    RunCursor right = play(2 * match + 1, from);
    boolean leftWins = left.beats(right);
    tree[match] = leftWins ? right : left;
    return leftWins ? left : right;
  }

  private void advanceWinner() {
    RunCursor winner = tree[0];
    winner.advance(row);
    for (int match = (winner.age + tree.length) / 2; match > 0; match /= 2) {
      RunCursor other = tree[match];
      if (other.beats(winner)) {
        tree[match] = winner;
        winner = other;
      }
    }
    tree[0] = winner;
  }
}
