package dev.holdfast.bench.watch;

import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Recorder;

/**
 * Notes when one thread's watchers moved from version to version. A relay sends the same message to
 * all its watchers, so one fact serves all that got it in the same millisecond.
 */
final class ArrivalLog {
  private static final int KINDS_MAX = 16;

  private final Recorder recorder;
  private final int[] shows = new int[KINDS_MAX];
  private final long[] froms = new long[KINDS_MAX];
  private final long[] versions = new long[KINDS_MAX];
  private final int[] counts = new int[KINDS_MAX];
  private int kinds;
  private long millis;

  ArrivalLog(Recorder recorder) {
    this.recorder = recorder;
  }

  void add(int show, long from, long version, long nowMicros) {
    long nowMillis = Math.ceilDiv(nowMicros, 1000);
    if (nowMillis != millis || kinds == KINDS_MAX) flush();
    millis = nowMillis;
    int kind = 0;
    while (kind < kinds
        && (shows[kind] != show || froms[kind] != from || versions[kind] != version)) kind++;
    if (kind == kinds) {
      shows[kind] = show;
      froms[kind] = from;
      versions[kind] = version;
      counts[kinds++] = 0;
    }
    counts[kind]++;
  }

  void flush() {
    for (int kind = 0; kind < kinds; kind++) {
      recorder.note(
          shows[kind], new Fact.Arrival(versions[kind], froms[kind], millis * 1000, counts[kind]));
    }
    kinds = 0;
  }
}
