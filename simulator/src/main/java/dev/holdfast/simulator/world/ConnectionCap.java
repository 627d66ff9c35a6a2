package dev.holdfast.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** How many connections the outside allows to all of a cluster's processes together. */
public final class ConnectionCap {
  private final List<IntSupplier> holders = new ArrayList<>();
  private int max = Integer.MAX_VALUE;

  public void set(int connections) {
    max = connections;
  }

  boolean isSet() {
    return max < Integer.MAX_VALUE;
  }

  void count(IntSupplier held) {
    holders.add(held);
  }

  int free() {
    return max - holders.stream().mapToInt(IntSupplier::getAsInt).sum();
  }
}
