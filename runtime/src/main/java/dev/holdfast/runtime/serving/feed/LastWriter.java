package dev.holdfast.runtime.serving.feed;

import dev.holdfast.api.Cell;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Which build last changed an object that has a feed, and since when. After a rollback the owner
 * runs the same code as before, and only this tells a relay that other code wrote in between. So a
 * jar keeps it up even if that jar declares no feed.
 *
 * <p>It belongs to one instance, which is discarded when its turn is rolled back.
 */
public final class LastWriter {
  private final Cell<Long> storedBuild;
  private final Cell<Long> storedEpoch;
  private final long build;
  private final List<Cell<Long>> marks = new ArrayList<>();
  private long tenure;
  private boolean hasFeed;
  private boolean upToDate;

  /** {@code build} and {@code tenure} are the present ones (see {@link Tenures}). */
  public LastWriter(Cell<Long> storedBuild, Cell<Long> storedEpoch, long build, long tenure) {
    this.storedBuild = storedBuild;
    this.storedEpoch = storedEpoch;
    this.build = build;
    this.tenure = tenure;
  }

  /**
   * Notes that the object has a feed, and returns the tenure since which no other build has changed
   * the object. Until this build has changed it, that is at least the present one, or 0 if the
   * object holds nothing that any build could have written.
   */
  public long declareFeed(BooleanSupplier isEmpty) {
    hasFeed = true;
    Optional<Long> last = storedBuild.get();
    if (last.isEmpty() && isEmpty.getAsBoolean()) {
      tenure = 0;
    }
    return last.equals(Optional.of(build)) ? storedEpoch.get().orElseThrow() : nextStamp();
  }

  /** No stamp may come round again, even in a format whose tenures are whole epochs. */
  private long nextStamp() {
    return Math.max(tenure, storedEpoch.get().orElse(-1L) + 1);
  }

  /** Takes a cell that must hold something once this instance has changed the object. */
  public void alsoSets(Cell<Long> mark) {
    marks.add(mark);
  }

  /** Ends a turn that wrote. An object that has never had a feed stores nothing. */
  public void endTurn(BooleanSupplier changedState) {
    if (upToDate || !changedState.getAsBoolean()) {
      return;
    }
    if (storedBuild.get().map(last -> last != build).orElse(hasFeed)) {
      storedBuild.set(build);
      storedEpoch.set(nextStamp());
    }
    for (Cell<Long> mark : marks) {
      if (mark.get().isEmpty()) {
        mark.set(1L);
      }
    }
    upToDate = true;
  }
}
