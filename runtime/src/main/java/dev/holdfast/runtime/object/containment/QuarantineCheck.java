package dev.holdfast.runtime.object.containment;

import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.Label;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a worker whether its object may simply run an event. For nearly all objects that is one
 * read of a field. For the worker, unless a method says otherwise.
 */
public final class QuarantineCheck {
  /** What must be done before an event runs. */
  public enum Precaution {
    NONE,
    /** The log must say that it is running. */
    ACCUSE,
    /** The same, and it must run as a {@linkplain Trials trial}. */
    TRY_ALONE
  }

  /**
   * Careful turns make timers late, so an object takes no more once they have waited this long.
   * Those that it has taken are saved, so each further owner gets nearer to a culprit.
   */
  private static final long CAREFUL_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(400);

  private final CrashLoop crashLoop;
  private volatile @Nullable Restriction restriction;

  /** How many more turns must be accused before they run. See {@link CrashLoop}. */
  private int carefulTurns;

  private long waitedNanos;

  /** For the loop, as the object is loaded. */
  QuarantineCheck(@Nullable Restriction restriction, CrashLoop crashLoop) {
    this.restriction = restriction;
    this.crashLoop = crashLoop;
    carefulTurns = crashLoop.carefulTurns();
  }

  /** For the loop. */
  void restrict(@Nullable Restriction newer) {
    restriction = newer;
  }

  /** For the loop, before it sends back a worker that has waited for an accusation. */
  void onWaited(long nanos) {
    waitedNanos += nanos;
  }

  /** For any thread: returns whether the object is suspended or quarantined. */
  boolean isStopped() {
    Restriction now = restriction;
    return now != null && now.stopsObject();
  }

  /** Returns why an event must be parked, or null if it need not be. */
  public @Nullable String whyParked(Event event) {
    Restriction now = restriction;
    return now != null && now.parks(event.label()) ? now.reason() : null;
  }

  /**
   * Judges an event, once each time that it is taken.
   *
   * @param constructed whether the object has had an instance since it was loaded
   */
  public Precaution precautionFor(Event event, boolean constructed) {
    Restriction now = restriction;
    boolean careful =
        carefulTurns > 0
            && waitedNanos < CAREFUL_NANOS_MAX
            && event.mayHaveRun()
            && !crashLoop.isOver();
    if (now == null && !careful) {
      return Precaution.NONE;
    }
    Label label = event.label();
    if (label.equals(Label.NONE) || (now != null && now.parks(label))) {
      return Precaution.NONE;
    }
    // Any event may be the one that runs the constructor, and so is as suspect as the last was.
    boolean alone = now != null && (now.event().equals(label) || !constructed);
    if (!alone && !careful) {
      return Precaution.NONE;
    }
    carefulTurns = Math.max(0, carefulTurns - 1);
    return alone ? Precaution.TRY_ALONE : Precaution.ACCUSE;
  }
}
