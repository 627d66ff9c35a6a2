package dev.holdfast.server.node;

import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.server.metrics.Outcomes.Tally;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Tells whether the application's code has begun to fail, or to hang, in a node since it switched
 * jars.
 */
final class TurnWatch {
  /** How long a node runs a new jar before it vouches for it. */
  private static final long WATCH_NANOS = Duration.ofSeconds(3).toNanos();

  /** So many failures may be chance, however rare they were before. */
  private static final int FAILURES_EXCUSED = 2;

  private static final int TIMES_THE_USUAL = 3;

  private final Turns minuteAgo;
  private final Turns lately;
  private final Turns atSwitch;
  private final long deadlineNanos;

  /** Counts since the node started, and the objects that are held up now. */
  record Turns(Tally turns, Tally feeds, Tally authenticator, List<StoppedObject> stopped) {
    List<StoppedObject> stuckFor(long nanos) {
      return stopped.stream()
          .filter(it -> it.cause() == StoppedObject.Cause.STUCK && it.nanos() > nanos)
          .sorted(Comparator.comparingLong(StoppedObject::nanos).reversed())
          .toList();
    }
  }

  /**
   * The new jar is judged against the one that it replaces.
   *
   * @param minuteAgo no older than that jar's first turn
   * @param lately a deploy is often made because turns have only just begun to fail
   * @param deadlineNanos a turn that lasts longer is taken to hang
   */
  TurnWatch(Turns minuteAgo, Turns lately, Turns atSwitch, long deadlineNanos) {
    this.minuteAgo = minuteAgo;
    this.lately = lately;
    this.atSwitch = atSwitch;
    this.deadlineNanos = deadlineNanos;
  }

  Optional<String> complaint(Turns now) {
    return failures("turns", Turns::turns, atSwitch, now)
        .or(() -> failures("calls of feeds", Turns::feeds, atSwitch, now))
        .or(() -> failures("calls of the authenticator", Turns::authenticator, atSwitch, now))
        .or(() -> hangs(now));
  }

  /** Whether a node that had turns before may yet run enough to show that they all fail. */
  boolean awaitsTurns(Turns now, long sinceSwitchNanos) {
    return sinceSwitchNanos < deadlineNanos
        && atSwitch.turns.since(minuteAgo.turns).all() > FAILURES_EXCUSED
        && now.turns.since(atSwitch.turns).all() <= FAILURES_EXCUSED;
  }

  /** Whether so many turns have succeeded that the jar cannot be one that always fails. */
  static boolean proves(Turns before, Turns now) {
    Tally since = now.turns.since(before.turns);
    return since.all() - since.failed() > FAILURES_EXCUSED && since.failedShare() <= 0.5;
  }

  /** After a deploy has ended, it takes more than a few bad requests to undo it. */
  Optional<String> lateComplaint(Turns from, Turns now) {
    return mostFail("turns", Turns::turns, from, now)
        .or(() -> hangs(now).filter(_ -> now.stuckFor(deadlineNanos).size() > FAILURES_EXCUSED));
  }

  /** It needs a proof, since any stranger's malformed tokens may make a sound one throw. */
  Optional<String> lateSuspicion(Turns from, Turns now) {
    return mostFail("calls of the authenticator", Turns::authenticator, from, now);
  }

  private Optional<String> mostFail(
      String what, Function<Turns, Tally> kind, Turns from, Turns now) {
    return failures(what, kind, from, now)
        .filter(_ -> kind.apply(now).since(kind.apply(from)).failedShare() > 0.5);
  }

  private Optional<String> failures(
      String what, Function<Turns, Tally> kind, Turns from, Turns now) {
    Tally before = kind.apply(atSwitch);
    double usualShare =
        Math.max(
            before.since(kind.apply(minuteAgo)).failedShare(),
            before.since(kind.apply(lately)).failedShare());
    // However many failed before, it is worse if half of the rest fail too.
    double shareMax = Math.min(TIMES_THE_USUAL * usualShare, (1 + usualShare) / 2);
    Tally since = kind.apply(now).since(kind.apply(from));
    return since.failed() > FAILURES_EXCUSED + shareMax * since.all()
        ? Optional.of(
            "%d of its first %d %s failed, against %.1f%% before. Its log has their exceptions"
                .formatted(since.failed(), since.all(), what, 100 * usualShare))
        : Optional.empty();
  }

  private Optional<String> hangs(Turns now) {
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
