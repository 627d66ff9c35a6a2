package dev.holdfast.runtime.call;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.ObjectHost;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The calls of one outbox that no owner has attempted, and that a new owner therefore need not
 * {@linkplain Doubts doubt}. While there is a backlog, the shard's head has a <em>mark</em> for the
 * tenure that made it. No call from the mark on is attempted until a majority has a higher one. The
 * mark is kept some way ahead, so few calls wait for that. With no backlog, nothing is written. For
 * the loop only.
 */
final class UntriedCalls {
  /** The oldest marks are dropped, which only puts more calls in doubt. */
  private static final int MARKS_MAX = 16;

  /** A backlog gets its mark after about this long, and a lead need seldom last longer. */
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long LEAD_MIN = 4;
  private static final long LEAD_MAX = 1 << 16;

  private final ObjectHost host;
  private final Key prefix;
  private final Key record;
  private final String timeline;
  private final long ownTenure;

  /** Each of these maps has, by tenure, the number of the first call that has had no attempt. */
  private final Map<Long, Long> inherited;

  private Map<Long, Long> durable;

  /** The same as {@link #durable}, unless a change is on its way to a majority. */
  private Map<Long, Long> appended;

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

  private record Id(long tenure, long number) {
    boolean isMarkedIn(Map<Long, Long> marks) {
      return number >= marks.getOrDefault(tenure, Long.MAX_VALUE);
    }
  }

  /** Marks of another {@code timeline} are ignored, since the log that moved them may be lost. */
  UntriedCalls(ObjectHost host, Head head, Key prefix, long ownTenure, String timeline) {
    this.host = host;
    this.prefix = prefix;
    this.ownTenure = ownTenure;
    this.timeline = timeline;
    // No tenure has this number.
    Key described = prefix.number(0);
    record = Layout.headOf(described);
    inherited = head.recordOf(described).map(this::decode).orElse(Map.of());
    durable = inherited;
    appended = inherited;
    reviewedAtNanos = host.ports().clock().nanos();
    appendedAtNanos = reviewedAtNanos;
  }

  /** For any thread: returns whether a call is an earlier owner's, and came here untried. */
  boolean wasInheritedUntried(Key call) {
    return !inherited.isEmpty() && idOf(call).isMarkedIn(inherited);
  }

  /** Returns whether a call may be attempted now. If not, {@link #release} will return it. */
  boolean admit(PendingCall call, long made) {
    Id id = idOf(call.key());
    if (!isSaving() && new Id(id.tenure, id.number + lead / 2).isMarkedIn(durable)) {
      moveMarkPast(id, made);
    }
    if (id.isMarkedIn(durable) || id.isMarkedIn(appended)) {
      held.add(call);
      return false;
    }
    if (id.tenure == ownTenure) {
      lastOwnAttempt = Math.max(lastOwnAttempt, id.number);
    }
    return true;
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
    if (backlog && !isSaving() && !durable.containsKey(ownTenure)) {
      backlog = false;
      var marks = new TreeMap<>(durable);
      marks.put(ownTenure, lastOwnAttempt + 1);
      if (marks.size() > MARKS_MAX) {
        marks.pollFirstEntry();
      }
      save(marks);
    }
  }

  private void moveMarkPast(Id id, long made) {
    long sinceNanos = host.ports().clock().nanos() - appendedAtNanos;
    long enoughNanos = Math.max(PERIOD_NANOS, 2 * saveTookNanos);
    if (fellShort) {
      lead = Math.min(LEAD_MAX, lead * 2);
    } else if (sinceNanos > enoughNanos) {
      lead = Math.max(LEAD_MIN, lead * enoughNanos / sinceNanos);
    }
    var marks = new TreeMap<>(durable);
    long mark = id.number + 1 + lead;
    if (id.tenure == ownTenure && mark > made) {
      marks.remove(ownTenure);
    } else {
      marks.merge(id.tenure, mark, Math::max);
    }
    save(marks);
  }

  private boolean isSaving() {
    return appendedAtPosition > 0;
  }

  private void save(Map<Long, Long> marks) {
    var out = new Encoder().text(timeline).number(marks.size());
    marks.forEach((tenure, mark) -> out.number(tenure).number(mark));
    appended = marks;
    appendedAtNanos = host.ports().clock().nanos();
    appendedAtPosition =
        host.tenure().append(new Changes().put(record.bytes(), out.toBytes()).toBytes());
  }

  private Map<Long, Long> decode(Decoder in) {
    var marks = new TreeMap<Long, Long>();
    if (in.text().equals(timeline)) {
      for (int left = in.count(); left > 0; left--) {
        marks.put(in.number(), in.number());
      }
    }
    return marks;
  }

  private Id idOf(Key call) {
    Decoder in = call.after(prefix);
    return new Id(Key.readNumber(in), Key.readNumber(in));
  }
}
