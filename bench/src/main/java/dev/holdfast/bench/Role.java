package dev.holdfast.bench;

import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Traffic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The processes that a worker starts. They are apart so that each has its own limit on open files,
 * and so that nothing else makes garbage or compiles in the JVM that keeps the buyers' time.
 */
enum Role {
  BUYERS,
  PROVIDER,
  WATCHERS;

  /** What each worker starts, with as many repeats as there are processes. */
  static List<Role> allFor(Plan plan) {
    var roles = new ArrayList<>(List.of(BUYERS));
    if (plan.payments()) roles.add(PROVIDER);
    roles.addAll(Collections.nCopies(plan.watcherProcessesPerWorker(), WATCHERS));
    return roles;
  }

  /**
   * A node's death sends these down paths that their compiled code has never taken. With a compiler
   * for every other core, they would then take half the machine just when the survivors need it.
   */
  List<String> compilerOptions() {
    return this == BUYERS ? List.of() : List.of("-XX:CICompilerCount=2");
  }

  /** Enough heap for the run's garbage and its facts, so that none is first touched under load. */
  long heapBytes(Plan plan) {
    long rate = (long) plan.traffic().stream().mapToDouble(plan::peakRate).sum() / plan.workers();
    long crowd = (long) plan.peakRate(Traffic.CROWD) / plan.workers();
    long preloaded = plan.others().shows() * (plan.others().objectKb() * 200L) / plan.workers();
    long needed =
        switch (this) {
          case BUYERS -> rate * (12_000 + 50L * plan.totalSeconds()) + preloaded;
          case PROVIDER -> (rate - crowd) * (12_000 + 90L * plan.totalSeconds()) + preloaded;
          case WATCHERS ->
              Math.min(plan.hot().watchers(), 12_500) * (30_000 + 80L * plan.totalSeconds());
        };
    // A sale's accounts and listings have long answers.
    return (plan.hot().mix() != null && this == BUYERS ? 640 << 20 : 128 << 20) + needed;
  }
}
