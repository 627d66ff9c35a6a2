package dev.holdfast.runtime.backup.read;

import dev.holdfast.runtime.backup.file.DamagedFileException;
import dev.holdfast.runtime.backup.file.Horizon;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Reached;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;

/**
 * Follows a continuous backup from one moment to the next, and gives each shard's entries once and
 * in order. It reads each header once, and forgets what it has passed.
 */
public final class Tail {
  /** A backlog is worked off in steps of this much of the cluster's time. */
  private static final long STEP_MILLIS = 10_000;

  /** A former owner's last file may arrive after its successor's first. */
  private static final int GAP_LOOKS_MAX = 20;

  private static final long GAP_MILLIS_MAX = 15_000;

  /** A backup that stands still for so many looks may have been emptied. */
  private static final int STILL_LOOKS_MAX = 40;

  private final Archive archive;
  private final Catalog catalog;
  private Cursor cursor;
  private long stepMillis = STEP_MILLIS;
  private long dueMillis;
  private boolean hasMore;
  private boolean mustRepeatStep;
  private int gapLooks;
  private int stillLooks;

  Tail(Archive archive, Catalog catalog, Cursor cursor) {
    this.archive = archive;
    this.catalog = catalog;
    this.cursor = cursor;
  }

  /** Returns how far it has got. */
  public Cursor cursor() {
    return cursor;
  }

  /** Returns whether the last step has left some of what the backup had by then. */
  public boolean hasMore() {
    return hasMore;
  }

  /**
   * Returns the moment that the nodes have found whole. Ask before the steps that should reach it.
   */
  public long dueMillis() throws IOException {
    dueMillis = Reached.of(archive.bucket(), archive.compression());
    return dueMillis;
  }

  /** Once it has no more, says why that may not be the backup's true end. */
  public Optional<String> lossBefore(long reachedMillis) {
    return catalog.lossAfter(cursor.millis(), reachedMillis).map(Catalog.Flaw::text);
  }

  /**
   * Gives the entries up to the next moment, if there is one yet. After an exception, the sink may
   * have had some of them, and this must not be used again.
   */
  public void advance(Replay.Sink sink) throws IOException {
    long before = cursor.millis();
    long limit = before + stepMillis;
    hasMore = catalog.extend(cursor.millis(), limit);
    long claimed = Long.MAX_VALUE;
    for (int shard = 0; shard < cursor.places().size(); shard++) {
      claimed = Math.min(claimed, catalog.chainOf(shard).claimedThrough());
    }
    hasMore |= claimed > limit;
    boolean hasEntries = claimed > cursor.millis() && replayUpTo(Math.min(claimed, limit), sink);
    if (mustRepeatStep) {
      mustRepeatStep = false;
      return;
    }
    // Steps grow while they find nothing, and pass over an outage or the end of an era at once.
    stepMillis =
        hasEntries || !hasMore
            ? STEP_MILLIS
            : Math.max(
                Math.min(2 * stepMillis, LogName.ROLL_MILLIS_MAX),
                catalog.unreadMillis() - cursor.millis() + STEP_MILLIS);
    // A run that seemed to have ended may have gone on, so nothing is missing until all are listed.
    hasMore = hasMore || (cursor.millis() < dueMillis && catalog.recallSkippedRuns());
    stillLooks = claimed > before ? 0 : stillLooks + 1;
    if (stillLooks % STILL_LOOKS_MAX == STILL_LOOKS_MAX - 1) {
      requireSameBackup();
    }
  }

  private boolean replayUpTo(long millis, Replay.Sink sink) throws IOException {
    var replay = new Replay(archive, millis);
    for (int shard = 0; shard < cursor.places().size(); shard++) {
      Cursor.Place place = cursor.places().get(shard);
      ShardChain chain = catalog.chainOf(shard);
      OptionalLong end = chain.positionAt(place.timeline(), millis);
      if (end.isEmpty()) {
        throw new BrokenTailException(
            "the timeline of shard " + shard + " has changed: a loss was accepted",
            catalog.chainOf(shard).claimedThrough(place.timeline()));
      }
      List<ShardChain.Piece> pieces =
          chain.piecesAfter(place.timeline(), place.position(), end.getAsLong());
      if ((pieces.isEmpty() ? place.position() : pieces.getLast().span().last())
          < end.getAsLong()) {
        return awaitGap(shard, millis);
      }
      replay.add(shard, place.position(), end.getAsLong(), pieces);
    }
    gapLooks = 0;
    var places = new ArrayList<Cursor.Place>();
    replayWhole(replay, sink)
        .forEach((shard, position) -> {
          places.add(new Cursor.Place(cursor.places().get(shard).timeline(), position));
          catalog.chainOf(shard).forgetThrough(places.getLast(), millis);
        });
    boolean hasEntries = !places.equals(cursor.places());
    cursor = new Cursor(cursor.cluster(), cursor.backup(), millis, places);
    return hasEntries;
  }

  private SortedMap<Integer, Long> replayWhole(Replay replay, Replay.Sink sink) throws IOException {
    try {
      return replay.run(sink);
    } catch (DamagedFileException damage) {
      requireSameBackup();
      throw new BrokenTailException(String.valueOf(damage.getMessage()));
    }
  }

  private boolean awaitGap(int shard, long millis) throws IOException {
    hasMore = true;
    mustRepeatStep = catalog.recallSkippedRuns();
    if (!mustRepeatStep
        && (++gapLooks >= GAP_LOOKS_MAX || millis - cursor.millis() > GAP_MILLIS_MAX)) {
      requireSameBackup();
      throw new BrokenTailException(
          "the backup lacks changes of shard %d after %s"
              .formatted(shard, Moments.textOf(cursor.millis())),
          millis - 1);
    }
    return false;
  }

  private void requireSameBackup() throws IOException {
    if (!Marker.of(archive.bucket()).equals(Optional.of(archive.marker()))) {
      throw new BrokenTailException("the backup has been emptied");
    }
    if (cursor.millis() < Horizon.of(archive.bucket(), archive.compression())) {
      throw new BrokenTailException("the cursor has passed out of the backup's retention");
    }
  }
}
