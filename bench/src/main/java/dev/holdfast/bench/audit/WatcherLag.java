package dev.holdfast.bench.audit;

import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.record.Timeline;

/**
 * Works out how long each hold took to reach each watcher. There are a billion such pairs a second,
 * so the holds that one message carried are taken in slices, each timed as its first hold.
 */
final class WatcherLag {
  private static final int SLICES_MAX = 64;

  private final long[] dueMicros;
  private final int[] holdsUpToVersion;

  /** For each hold, the next that fell due in another second. A slice is filed under only one. */
  private final int[] nextInAnotherSecond;

  WatcherLag(History history) {
    dueMicros = new long[history.holds().size()];
    holdsUpToVersion = new int[history.lastVersion() + 1];
    int holds = 0;
    for (int version = 1; version <= history.lastVersion(); version++) {
      var hold = history.heldAt(version);
      if (hold != null) dueMicros[holds++] = Math.max(0, Buyer.dueMicros(hold.buyer));
      holdsUpToVersion[version] = holds;
    }
    nextInAnotherSecond = new int[holds];
    for (int hold = holds - 1; hold >= 0; hold--) {
      boolean same = hold + 1 < holds && secondOf(hold) == secondOf(hold + 1);
      nextInAnotherSecond[hold] = same ? nextInAnotherSecond[hold + 1] : hold + 1;
    }
  }

  void record(Fact.Arrival arrival, Timeline timeline) {
    if (arrival.version() >= holdsUpToVersion.length) return; // The show's audit reports it.
    int first = holdsUpToVersion[(int) arrival.from()];
    int end = holdsUpToVersion[(int) arrival.version()];
    int slice = Math.ceilDiv(end - first, SLICES_MAX);
    for (int hold = first, next; hold < end; hold = next) {
      next = Math.min(Math.min(hold + slice, end), nextInAnotherSecond[hold]);
      long pairs = (next - hold) * arrival.watchers();
      timeline.record(Traffic.HOT, Measure.WATCHER_LAG, dueMicros[hold], arrival.atMicros(), pairs);
    }
  }

  private long secondOf(int hold) {
    return dueMicros[hold] / RunClock.SECOND_MICROS;
  }
}
