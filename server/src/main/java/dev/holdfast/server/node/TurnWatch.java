package dev.holdfast.server.node;

import java.util.Optional;

/** Tells whether a node's turns have begun to fail since it switched jars. */
final class TurnWatch {
  /** So many failures may be chance, however rare they were before. */
  private static final int FAILURES_EXCUSED = 2;

  private static final int TIMES_THE_USUAL = 3;

  private final Turns atSwitch;
  private final double usualShare;

  /** Counts since the node started. */
  record Turns(long all, long failed) {
    double failedShareSince(Turns earlier) {
      return (failed - earlier.failed) / (double) Math.max(1, all - earlier.all);
    }
  }

  /** A deploy is often made because turns have only lately begun to fail. */
  TurnWatch(Turns lately, Turns atSwitch) {
    this.atSwitch = atSwitch;
    usualShare =
        Math.max(atSwitch.failedShareSince(lately), atSwitch.failedShareSince(new Turns(0, 0)));
  }

  Optional<String> complaint(Turns now) {
    long all = now.all - atSwitch.all;
    long failed = now.failed - atSwitch.failed;
    return failed > FAILURES_EXCUSED + TIMES_THE_USUAL * usualShare * all
        ? Optional.of(
            "%d of its first %d turns failed, against %.1f%% before. Its log has their exceptions"
                .formatted(failed, all, 100 * usualShare))
        : Optional.empty();
  }
}
