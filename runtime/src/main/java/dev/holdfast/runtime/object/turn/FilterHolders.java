package dev.holdfast.runtime.object.turn;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds all of a node's filters to one bound. A filter only spares reads of the store, so any can
 * go, but it is slow to make again. So they do not shrink with the caches: those go that have
 * lately served the fewest turns for their size. For the loop only.
 */
final class FilterHolders {
  /** This part of the bound is freed beyond the excess, so that the holders are seldom sorted. */
  private static final int SLACK_PART = 8;

  private final long bytesMax;
  private final Map<Activation, Holding> holdings = new LinkedHashMap<>();
  private long bytes;

  private static final class Holding {
    final Activation holder;
    long bytes;
    long turnsBefore;

    Holding(Activation holder) {
      this.holder = holder;
      turnsBefore = holder.turns();
    }

    double turnsPerByte() {
      return (1.0 + holder.turns() - turnsBefore) / bytes;
    }
  }

  FilterHolders(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Notes that an object's filters have changed in size. */
  void set(Activation holder, long heldBytes) {
    Holding holding = holdings.computeIfAbsent(holder, Holding::new);
    bytes += heldBytes - holding.bytes;
    holding.bytes = heldBytes;
    if (heldBytes == 0) {
      holdings.remove(holder);
    }
  }

  void trim() {
    if (bytes <= bytesMax) {
      return;
    }
    List<Holding> leastUsefulFirst =
        holdings.values().stream()
            .sorted(Comparator.comparingDouble(Holding::turnsPerByte))
            .toList();
    for (Holding holding : leastUsefulFirst) {
      long excess = bytes - (bytesMax - bytesMax / SLACK_PART);
      if (excess > 0) {
        holding.holder.shrinkFiltersTo(Math.max(0, holding.bytes - excess));
      }
      holding.turnsBefore += (holding.holder.turns() - holding.turnsBefore) / 2;
    }
  }
}
