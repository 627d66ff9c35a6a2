package dev.holdfast.runtime.outbox;

import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.turn.ObjectHost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One object's open rows in an {@link Outbox}. They are loaded in the order of their keys:
 *
 * <pre>
 * loaded, or set aside | the gap: only in the store | the tail: released, and behind the gap
 *                   gapStart                     gapEnd
 * </pre>
 *
 * <p>Usually there is no gap and no tail, and a row is loaded as the gate releases it. The tail
 * lets a lane catch up while new rows keep coming, and what overflows from it joins the gap once
 * the store has it. So the tail is bounded as the unfolded log is.
 *
 * <p>Where order does not matter, new rows <em>overtake</em> a gap that is overdue. The gap is then
 * a <em>backlog</em>, with room of its own. Otherwise every new row would be as late as the oldest,
 * and late work tends to make more work, so the lane might never catch up. Rows that overflow from
 * the tail meanwhile are skipped, and the next gap goes back for them.
 *
 * <p>No row is ever loaded twice at once, so a call's answer is handled once. A page needs no
 * correcting for that, since every row of the gap has been released, none can be deleted while it
 * is there, and the store has folded all that came before the lane was opened or rewound.
 */
final class Lane {
  private final Outbox outbox;
  private final ObjectHost host;
  private final ObjectAddress object;

  /** Rows leave this lazily, so that finishing one does not search for it. */
  private final List<Row> loaded = new ArrayList<>(2);

  private final ArrayDeque<Released> tail = new ArrayDeque<>(0);
  private int loadedRows;
  private long loadedBytes;

  /** The part of those bytes that came from a gap while new rows were overtaking it. */
  private long backlogBytes;

  private Key gapStart;

  /** Null until it is known which stored rows have passed the gate. */
  private @Nullable Key gapEnd;

  /** The last new row to be loaded or skipped. A gap that goes back ends after it. */
  private @Nullable Key newest;

  /** The gap may be read once the store has folded this position. */
  private long gapPosition;

  private boolean reading;
  private boolean hasGap;
  private boolean overtaking;

  /** The first of the rows after the gap that are only in the store. */
  private @Nullable Key skipped;

  /**
   * Where the gap ended at some time. It tells how long the rows below it have waited, at least.
   */
  private @Nullable Mark mark;

  private @Nullable StuckRows aside;

  /** The rows that were in memory when the gap was last moved back over them. */
  private Set<Key> loadedAtRewind = Set.of();

  /** A row, and a position at or after its own. */
  private record Released(Row row, long position) {}

  private record Mark(Key end, long atNanos) {}

  Lane(Outbox outbox, ObjectHost host, ObjectAddress object) {
    this.outbox = outbox;
    this.host = host;
    this.object = object;
    gapStart = outbox.prefix();
  }

  /** Says that the store may have earlier rows, and has all of them once it has folded so far. */
  void openGap(long position) {
    hasGap = true;
    gapPosition = position;
  }

  ObjectAddress object() {
    return object;
  }

  /** Says that the rows below {@code end} have been released, and that all others will be added. */
  void endGapAt(Key end) {
    if (gapEnd == null) {
      gapEnd = end;
    }
  }

  void add(Row row) {
    endGapAt(row.key());
    if (tail.isEmpty() && mayLoadNewRow()) {
      loadNewest(row);
      return;
    }
    tail.add(new Released(row, host.tenure().durable()));
    outbox.addTailBytes(row.weightBytes());
  }

  void remove(Row row) {
    Invariant.check(row.lane == this, "a row is not in this lane");
    row.lane = null;
    loadedRows--;
    loadedBytes -= row.weightBytes();
    backlogBytes -= row.isBacklog ? row.weightBytes() : 0;
    outbox.addLoaded(-1, -row.weightBytes());
    if (loaded.size() > 2 * loadedRows) {
      loaded.removeIf(Row::isGone);
    }
  }

  /** Loads more rows, or asks for them, if there is room. */
  void fill() {
    if (hasGap) {
      readIfReady();
    }
    while (!tail.isEmpty() && mayLoadNewRow()) {
      loadNewest(takeFromTail());
    }
    while (!tail.isEmpty()
        && outbox.areTailsFull()
        && tail.peek().position <= host.tenure().folded()) {
      leaveInStore(takeFromTail().key());
    }
  }

  void onPage(Page page) {
    reading = false;
    host.ports().metrics().count(Count.PAGED_ROWS, page.rows().size());
    for (Map.Entry<Key, byte[]> row : page.rows()) {
      if (!loadedAtRewind.contains(row.getKey())) {
        load(outbox.decode(object, row.getKey(), row.getValue()), overtaking);
      }
    }
    gapStart = page.end();

    if (gapStart.equals(Objects.requireNonNull(gapEnd))) {
      hasGap = false;
      overtaking = skipped != null;
      mark = null;
      loadedAtRewind = Set.of();
    }
  }

  /**
   * Sets stuck rows aside if they keep others out of memory, and brings them back after a while. It
   * also goes back for skipped rows, and notices when the gap is overdue.
   */
  void review(long nowNanos, boolean isOutboxFull) {
    boolean hasMore = hasRowsToLoad();
    boolean keepsRowsOut =
        isOutboxFull || (hasMore && pageBytes() == 0) || (overtaking && !mayLoadNewRow());
    List<Row> stuck =
        keepsRowsOut
            ? loaded.stream().filter(row -> !row.isGone() && row.isStuck(nowNanos)).toList()
            : List.of();
    for (Row row : stuck) {
      if (aside == null) {
        aside = new StuckRows(host.ports().random().nextLong(), row.key(), nowNanos);
      }
      aside.add(row, nowNanos);
      remove(row);
      row.setAside();
      host.ports().metrics().count(Count.ROWS_SET_ASIDE);
    }
    if (aside != null && !reading && aside.isDue(nowNanos, host.limits(), hasMore)) {
      rewindTo(aside.first());
      aside = null;
    } else if (skipped != null && !hasGap) {
      rewindTo(skipped);
    }
    if (hasGap && gapEnd != null && !overtaking) {
      watchGap(gapEnd, nowNanos);
    }
  }

  /** A row's work is done. */
  void onFinished() {
    if (aside != null) {
      aside.onProgress();
    }
  }

  boolean hasRowsElsewhere() {
    return hasRowsToLoad() || aside != null;
  }

  boolean hasOnlyRowsSetAside() {
    return aside != null && !hasRowsToLoad() && isEmpty();
  }

  boolean isEmpty() {
    return loadedRows == 0;
  }

  private boolean hasRowsToLoad() {
    return hasGap || skipped != null || !tail.isEmpty();
  }

  private boolean mayLoadNewRow() {
    return (!hasGap || overtaking) && outbox.room(loadedBytes - backlogBytes) > 0;
  }

  private long pageBytes() {
    return outbox.pageBytes(overtaking ? backlogBytes : loadedBytes - backlogBytes);
  }

  private void watchGap(Key end, long nowNanos) {
    if (mark == null || !gapStart.isBelow(mark.end)) {
      mark = new Mark(end, nowNanos);
    }
    overtaking = outbox.isOverdue(nowNanos - mark.atNanos);
  }

  private void leaveInStore(Key key) {
    if (overtaking) {
      skipped = skipped == null ? key : skipped;
      newest = key;
      return;
    }
    if (!hasGap) {
      hasGap = true;
      gapStart = key;
    }
    gapEnd = key.successor();
  }

  private void readIfReady() {
    if (reading || gapEnd == null) {
      return;
    }

    long pageBytes = pageBytes();
    if (pageBytes > 0 && outbox.mayRead() && gapPosition <= host.tenure().folded()) {
      reading = true;
      outbox.read(this, gapStart, gapEnd, pageBytes);
    }
  }

  private void rewindTo(Key first) {
    if (newest != null && !newest.isBelow(Objects.requireNonNull(gapEnd))) {
      gapEnd = newest.successor();
    }
    gapStart = hasGap ? gapStart.min(first) : first;
    gapStart = skipped == null ? gapStart : gapStart.min(skipped);
    skipped = null;
    openGap(outbox.settledPosition());
    loadedAtRewind =
        loaded.stream().filter(row -> !row.isGone()).map(Row::key).collect(Collectors.toSet());
  }

  private Row takeFromTail() {
    Row row = tail.remove().row;
    outbox.addTailBytes(-row.weightBytes());
    return row;
  }

  private void loadNewest(Row row) {
    newest = row.key();
    load(row, false);
  }

  private void load(Row row, boolean isBacklog) {
    if (aside != null && aside.blocks(row)) {
      return;
    }
    row.lane = this;
    row.isBacklog = isBacklog;
    loaded.add(row);
    loadedRows++;
    loadedBytes += row.weightBytes();
    backlogBytes += isBacklog ? row.weightBytes() : 0;
    outbox.addLoaded(1, row.weightBytes());
    row.loaded();
  }
}
