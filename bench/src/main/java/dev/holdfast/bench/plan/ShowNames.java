package dev.holdfast.bench.plan;

import org.jspecify.annotations.Nullable;

/** The names of one run's shows. The run's id in each keeps its data fresh on a used cluster. */
public record ShowNames(String prefix) {
  public String of(int show) {
    return prefix + show;
  }

  /** The show's number, or -1 if it is not this run's. */
  public int parse(@Nullable String name) {
    if (name == null || !name.startsWith(prefix)) return -1;
    try {
      return Integer.parseInt(name, prefix.length(), name.length(), 10);
    } catch (NumberFormatException e) {
      return -1;
    }
  }
}
