package dev.holdfast.runtime.call;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.ObjectHost;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The calls of one outbox that no owner has attempted, and that a new owner therefore need not
 * {@linkplain Doubts doubt}. While there is a backlog, the shard's head has a <em>mark</em> for the
 * tenure that made it. No call from the mark on is attempted until a majority has a higher one. The
 * mark is kept some way ahead, so few calls wait for that. With no backlog, nothing is written. For
 * the loop only.
 */
final class UntriedCalls {
  /** A backlog gets its mark after about this long, and a lead need seldom last longer. */
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long LEAD_MIN = 4;
  private static final long LEAD_MAX = 1 << 16;

  private final ObjectHost host;
  private final Key prefix;
  private final Key record;
  private final String timeline;
  private final long ownTenure;

  private final Marks inherited;
  private Marks durable;

  /** The same as {@link #durable}, unless a change is on its way to a majority. */
  private Marks appended;

  private final Set<PendingCall> held = new LinkedHashSet<>();
  private long appendedAtPosition;
  private long appendedAtNanos;
  private long saveTookNanos;

  /** By how many calls a mark is put ahead. It grows until none has to wait for the log. */
  private long lead = LEAD_MIN;

  private boolean fellShort;
  private long lastOwnAttempt;
  private long reviewedAtNanos;
  private long madeAtReview;
  private boolean backlog;

  UntriedCalls(ObjectHost host, Head head, Key prefix, long ownTenure, String timeline) {
    this.host = host;
    this.prefix = prefix;
    this.ownTenure = ownTenure;
    this.timeline = timeline;
    // No tenure has this number.
    Key described = prefix.number(0);
    record = Layout.headOf(described);
    inherited = head.recordOf(described).map(in -> Marks.decode(in, timeline)).orElse(Marks.NONE);
    durable = inherited;
    appended = inherited;
    reviewedAtNanos = host.ports().clock().nanos();
    appendedAtNanos = reviewedAtNanos;
  }

  /** For any thread: returns whether a call is an earlier owner's, and came here untried. */
  boolean wasInheritedUntried(Key call) {
    return !inherited.isEmpty() && inherited.isUntried(idOf(call));
  }

  /** Returns whether a call may be attempted now. If not, {@link #release} will return it. */
  boolean admit(PendingCall call, long made) {
    Marks.Id id = idOf(call.key());
    boolean inOrder = !durable.ahead().contains(id);
    if (inOrder
        && !isSaving()
        && durable.isBeyondMark(new Marks.Id(id.tenure(), id.number() + lead / 2))) {
      moveMarkPast(id, made);
    }
    if (durable.isUntried(id) || appended.isUntried(id)) {
      held.add(call);
      return false;
    }
    if (id.tenure() == ownTenure) {
      lastOwnAttempt = Math.max(lastOwnAttempt, id.number());
    }
    return true;
  }

  /**
   * Makes an exception for one call, which as a rule leaves the mark where it is. Returns whether
   * the call may go now. If not, the caller asks again later.
   */
  boolean clearAhead(PendingCall call) {
    Marks.Id id = idOf(call.key());
    // A backlog that has no mark yet could get none that is below this call.
    boolean unmarked = id.tenure() == ownTenure && !durable.hasMark(ownTenure);
    Marks marks = unmarked ? durable.withMark(ownTenure, lastOwnAttempt + 1) : durable;
    if (!isSaving() && marks.isUntried(id)) {
      save(marks.withAhead(id));
    }
    return !marks.isUntried(id) && !appended.isUntried(id);
  }

  /** Returns the calls that were held back for a mark, if a majority has that now. */
  List<PendingCall> release() {
    if (!isSaving() || host.tenure().durable() < appendedAtPosition) {
      return List.of();
    }
    durable = appended;
    appendedAtPosition = 0;
    saveTookNanos = host.ports().clock().nanos() - appendedAtNanos;
    List<PendingCall> released = List.copyOf(held);
    fellShort = !held.isEmpty();
    held.clear();
    return released;
  }

  void onLeft(PendingCall call) {
    if (!held.isEmpty()) {
      held.remove(call);
    }
  }

  /** Sets a mark for this tenure if its calls have begun to wait, or would have to. */
  void tick(long nowNanos, long made, boolean queued, boolean clogged) {
    if (nowNanos - reviewedAtNanos >= PERIOD_NANOS) {
      backlog = clogged || (queued && lastOwnAttempt < madeAtReview);
      reviewedAtNanos = nowNanos;
      madeAtReview = made;
    }
    if (backlog && !isSaving() && !durable.hasMark(ownTenure)) {
      backlog = false;
      save(durable.withMark(ownTenure, lastOwnAttempt + 1));
    }
  }

  private void moveMarkPast(Marks.Id id, long made) {
    long sinceNanos = host.ports().clock().nanos() - appendedAtNanos;
    long enoughNanos = Math.max(PERIOD_NANOS, 2 * saveTookNanos);
    if (fellShort) {
      lead = Math.min(LEAD_MAX, lead * 2);
    } else if (sinceNanos > enoughNanos) {
      lead = Math.max(LEAD_MIN, lead * enoughNanos / sinceNanos);
    }
    long mark = id.number() + 1 + lead;
    boolean pastAll = id.tenure() == ownTenure && mark > made;
    save(pastAll ? durable.withoutMark(ownTenure) : durable.withMark(id.tenure(), mark));
  }

  private boolean isSaving() {
    return appendedAtPosition > 0;
  }

  private void save(Marks marks) {
    appended = marks;
    appendedAtNanos = host.ports().clock().nanos();
    appendedAtPosition =
        host.tenure().append(new Changes().put(record.bytes(), marks.encode(timeline)).toBytes());
  }

  private Marks.Id idOf(Key call) {
    Decoder in = call.after(prefix);
    return new Marks.Id(Key.readNumber(in), Key.readNumber(in));
  }
}
