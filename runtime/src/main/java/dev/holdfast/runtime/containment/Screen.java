package dev.holdfast.runtime.containment;

import dev.holdfast.runtime.turn.Event;
import dev.holdfast.runtime.turn.Label;
import org.jspecify.annotations.Nullable;

/**
 * Tells a worker whether its object may simply run an event. For nearly all objects that is one
 * read of a field. For the worker, unless a method says otherwise.
 */
public final class Screen {
  /** What must be done before an event runs. */
  public enum Precaution {
    NONE,
    /** The log must say that it is running. */
    ACCUSE,
    /** The same, and it must run as a {@linkplain Trials trial}. */
    TRY_ALONE
  }

  private final CrashLoop crashLoop;
  private volatile @Nullable Restriction restriction;

  /** How many more turns must be accused before they run. See {@link CrashLoop}. */
  private int carefulTurns;

  /** For the loop, as the object is loaded. */
  Screen(@Nullable Restriction restriction, CrashLoop crashLoop) {
    this.restriction = restriction;
    this.crashLoop = crashLoop;
    carefulTurns = crashLoop.carefulTurns();
  }

  /** For the loop. */
  void restrict(@Nullable Restriction newer) {
    restriction = newer;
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
    boolean careful = carefulTurns > 0 && event.mayHaveRun() && !crashLoop.isOver();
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
