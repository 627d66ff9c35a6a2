package dev.holdfast.server.node;

import dev.holdfast.runtime.port.StoppedObject;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Tells whether a node's turns have begun to fail, or to hang, since it switched jars. */
final class TurnWatch {
  /** How long a node runs a new jar before it vouches for it. */
  private static final long WATCH_NANOS = Duration.ofSeconds(3).toNanos();

  /** So many failures may be chance, however rare they were before. */
  private static final int FAILURES_EXCUSED = 2;

  private static final int TIMES_THE_USUAL = 3;

  private final Turns atSwitch;
  private final double usualShare;
  private final long deadlineNanos;

  /** Counts since the node started, and the objects that are held up now. */
  record Turns(long all, long failed, List<StoppedObject> stopped) {
    double failedShareSince(Turns earlier) {
      return (failed - earlier.failed) / (double) Math.max(1, all - earlier.all);
    }

    List<StoppedObject> stuckFor(long nanos) {
      return stopped.stream()
          .filter(it -> it.cause() == StoppedObject.Cause.STUCK && it.nanos() > nanos)
          .sorted(Comparator.comparingLong(StoppedObject::nanos).reversed())
          .toList();
    }
  }

  /**
   * A deploy is often made because turns have only lately begun to fail.
   *
   * @param deadlineNanos a turn that lasts longer is taken to hang
   */
  TurnWatch(Turns lately, Turns atSwitch, long deadlineNanos) {
    this.atSwitch = atSwitch;
    this.deadlineNanos = deadlineNanos;
    usualShare =
        Math.max(
            atSwitch.failedShareSince(lately),
            atSwitch.failedShareSince(new Turns(0, 0, List.of())));
  }

  Optional<String> complaint(Turns now) {
    long all = now.all - atSwitch.all;
    long failed = now.failed - atSwitch.failed;
    if (failed > FAILURES_EXCUSED + TIMES_THE_USUAL * usualShare * all) {
      return Optional.of(
          "%d of its first %d turns failed, against %.1f%% before. Its log has their exceptions"
              .formatted(failed, all, 100 * usualShare));
    }
    List<StoppedObject> hanging = now.stuckFor(deadlineNanos);
    return areUnusual(hanging)
        ? Optional.of(
            "%d of its turns hung, the first of them in %s. Its log says where"
                .formatted(hanging.size(), hanging.getFirst().object()))
        : Optional.empty();
  }

  /** A turn that began within the watch and has not ended may be only slow, so it is waited for. */
  boolean isOver(Turns now, long sinceSwitchNanos) {
    return sinceSwitchNanos > WATCH_NANOS
        && !areUnusual(now.stuckFor(sinceSwitchNanos - WATCH_NANOS));
  }

  private boolean areUnusual(List<StoppedObject> stuck) {
    return stuck.size() > TIMES_THE_USUAL * atSwitch.stuckFor(0).size();
  }
}
