package dev.holdfast.bench.plan;

import org.jspecify.annotations.Nullable;

/**
 * The names of one run's shows and accounts. The run's id in each keeps its data fresh on a used
 * cluster.
 */
public record ShowNames(String prefix) {
  /** The number of a show that is not this run's. */
  public static final int STRANGER = Integer.MIN_VALUE;

  public String of(int show) {
    return prefix + show;
  }

  public String ofAccount(int account) {
    return prefix + "a" + account;
  }

  public int parse(@Nullable String name) {
    if (name == null || !name.startsWith(prefix)) return STRANGER;
    try {
      return Integer.parseInt(name, prefix.length(), name.length(), 10);
    } catch (NumberFormatException e) {
      return STRANGER;
    }
  }
}
