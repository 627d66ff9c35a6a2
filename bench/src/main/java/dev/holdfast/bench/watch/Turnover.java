package dev.holdfast.bench.watch;

import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Dates;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.record.Recorder;
import dev.holdfast.bench.record.RunClock;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What one thread's watchers do during a sale beside reading: some leave and are replaced, and all
 * follow the sale to its next date.
 */
final class Turnover {
  /** Watchers follow the sale to its next date over this long. */
  private static final long FOLLOW_MICROS = 10 * RunClock.SECOND_MICROS;

  private final Setup setup;
  private final Dates dates;
  private final Recorder recorder;
  private final List<Watcher> watchers;
  private final double churnPerSecond;
  private final long tourMicros;
  private final SplittableRandom random;
  private double nextChurnMicros;
  private int show = Plan.HOT_SHOW;
  private long openedMicros = -1;
  private int followed;

  Turnover(Setup setup, Dates dates, Recorder recorder, List<Watcher> watchers, long seed) {
    this.setup = setup;
    this.dates = dates;
    this.recorder = recorder;
    this.watchers = watchers;
    var hot = setup.plan().hot();
    this.churnPerSecond = hot.audience().churnPerSecond() * watchers.size() / hot.watchers();
    this.tourMicros = setup.plan().tourMicros();
    this.random = new SplittableRandom(seed);
    this.nextChurnMicros = churnGapMicros();
    this.followed = watchers.size();
  }

  void advanceTo(long micros) {
    if (dates.showAt(micros) != show || (micros >= tourMicros && openedMicros < tourMicros)) {
      show = dates.showAt(micros);
      openedMicros = micros;
      followed = 0;
    }
    long due = Math.min(watchers.size(), watchers.size() * (micros - openedMicros) / FOLLOW_MICROS);
    for (; followed < due; followed++) {
      var watcher = watchers.get(followed);
      if (watcher.show() != dates.showAt(micros, watcher.number())) replace(watcher, micros);
    }
    long churnUntil = Math.min(micros, setup.plan().totalSeconds() * RunClock.SECOND_MICROS);
    for (; nextChurnMicros < churnUntil; nextChurnMicros += churnGapMicros()) {
      replace(watchers.get(random.nextInt(watchers.size())), micros);
    }
  }

  private void replace(Watcher watcher, long micros) {
    recorder.findings().count("watchers that joined during the run", 1);
    watcher.replace(
        dates.showAt(micros, watcher.number()),
        setup.nodes().get(random.nextInt(setup.nodes().size())),
        () -> {
          if (watcher.isSlow()) return;
          recorder
              .findings()
              .timeline()
              .record(Traffic.HOT, Measure.FIRST_MAP, micros, setup.clock().micros());
        });
  }

  private double churnGapMicros() {
    return random.nextExponential() * RunClock.SECOND_MICROS / churnPerSecond;
  }
}
