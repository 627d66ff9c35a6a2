package dev.holdfast.host.release;

import java.util.OptionalInt;

/** The versions of a protocol or a format that a build can use, both ends included. */
public record Versions(int oldest, int newest) {
  public boolean contains(int version) {
    return oldest <= version && version <= newest;
  }

  public OptionalInt newestSharedWith(Versions other) {
    int shared = Math.min(newest, other.newest);
    return contains(shared) && other.contains(shared)
        ? OptionalInt.of(shared)
        : OptionalInt.empty();
  }

  @Override
  public String toString() {
    return oldest == newest ? Integer.toString(newest) : oldest + " to " + newest;
  }
}
