package dev.holdfast.sandbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Timer;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** The pools, timers and repeating tasks that a load has started, which end if it is discarded. */
final class StartedWork {
  /** A load that makes more has served for long, and will not be discarded. */
  private static final int KEPT_MAX = 256;

  private final List<Object> started = new ArrayList<>();
  private boolean isOver;

  synchronized void add(Object poolOrTask) {
    if (isOver) {
      end(poolOrTask);
    } else if (started.size() < KEPT_MAX) {
      started.add(poolOrTask);
    }
  }

  synchronized void endAll() {
    isOver = true;
    started.forEach(StartedWork::end);
    started.clear();
  }

  /** It may be of the application's own subclass. */
  private static void end(Object poolOrTask) {
    Holdings.undo(() -> stop(poolOrTask));
  }

  private static void stop(Object poolOrTask) {
    if (poolOrTask instanceof ExecutorService pool) {
      var _ = pool.shutdownNow();
    } else if (poolOrTask instanceof Future<?> task) {
      var _ = task.cancel(true);
    } else if (poolOrTask instanceof Timer timer) {
      timer.cancel();
    }
  }
}
