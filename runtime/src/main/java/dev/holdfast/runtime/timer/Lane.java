package dev.holdfast.runtime.timer;

import dev.holdfast.runtime.index.Overflow;
import dev.holdfast.runtime.index.PagedIndex;
import dev.holdfast.runtime.index.ReadBack;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.turn.ObjectHost;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;

/**
 * One object's due timers. Only the first few hundred are in memory, and the rest overflow to disk,
 * so that a slow object leaves the shard's window to its neighbours. For the loop only.
 */
final class Lane {
  /** A third of a lane may be in the object's mailbox, and as much is read back at a time. */
  private static final int BATCHES = 3;

  private static final int BATCH_ROWS_MAX = 256;
  private static final int ROW_BYTES = 320;

  /** A lane keeps within this part of the window, however small that is. */
  private static final int WINDOW_SHARE = 3;

  /** What a slow lane has in its mailbox is charged to no window, so only this many make way. */
  private static final int SLOW_LANES_MAX = 256;

  /** One that is held back has nothing there, and after a rollback a shard may have many. */
  private static final int HELD_LANES_MAX = 65_536;

  private final ObjectHost host;
  private final PagedIndex<Timer> index;
  private final ObjectAddress object;
  private final ShardTimers timers;
  private final ArrayDeque<Timer> due = new ArrayDeque<>(2);
  private final ArrayDeque<Timer> firing = new ArrayDeque<>(2);
  private final Overflow overflow = new Overflow();

  /** No timer of the lane was due earlier. It is exact just after a tick. */
  private long firstDueMillis = Long.MAX_VALUE;

  private long restsUntilNanos;

  /** A timer could not run, so those behind it in the mailbox must not either. */
  private volatile boolean blocked;

  /** How many of those that are firing have had their turns, and wait only for the gate. */
  private int atGate;

  Lane(ObjectHost host, PagedIndex<Timer> index, ObjectAddress object, ShardTimers timers) {
    this.host = host;
    this.index = index;
    this.object = object;
    this.timers = timers;
    restsUntilNanos = host.ports().clock().nanos();
  }

  /** One that is {@code back} from the mailbox needs no room, since later ones may be here. */
  void add(Timer timer, boolean back) {
    firstDueMillis = Math.min(firstDueMillis, timer.dueMillis());
    boolean fits =
        overflow.isEmpty()
            ? back || due.size() + inMailbox() < BATCHES * batchRows()
            : timer.key().isBelow(overflow.from());
    if (fits) {
      due.add(timer);
    } else {
      index.spill(timer, overflow);
    }
  }

  /** A timer's turn has written, and is about to wait at the gate. */
  void onAppending() {
    atGate++;
    // Not at once, since the gate is in the middle of taking that turn.
    if (inMailbox() == BATCH_ROWS_MAX / 2) {
      host.soon(this::fire);
    }
  }

  /** Takes out a timer whose turn has passed the gate. */
  void remove(Timer timer, boolean appended) {
    firing.remove(timer);
    atGate -= appended ? 1 : 0;
  }

  /** Within a turn. The lane is blocked until all its timers are back, and it has rested. */
  void block() {
    blocked = true;
  }

  /** For any thread. */
  boolean isBlocked() {
    return blocked;
  }

  /** A timer could not run, so none is tried for a while. */
  void rest(Duration time) {
    restsUntilNanos = host.ports().clock().nanos() + time.toNanos();
  }

  void tick(long nowNanos) {
    if (index.isClogged() && isSlow(nowNanos)) {
      firing.forEach(timer -> index.spill(timer, overflow));
      due.forEach(timer -> index.spill(timer, overflow));
    }
    fire();
    firstDueMillis = overflow.isEmpty() ? Long.MAX_VALUE : TimerId.dueOfRow(overflow.from());
    firing.forEach(timer -> firstDueMillis = Math.min(firstDueMillis, timer.dueMillis()));
    due.forEach(timer -> firstDueMillis = Math.min(firstDueMillis, timer.dueMillis()));
  }

  /** Hands the object as many timers as it may have, and has more read back if they run low. */
  void fire() {
    if (blocked && firing.isEmpty() && host.ports().clock().nanos() - restsUntilNanos >= 0) {
      unblock();
    }
    while (!due.isEmpty() && (due.element().isGone() || mayFire())) {
      Timer timer = due.remove();
      if (!timer.isGone()) {
        timer.deliveredAt(host.ports().clock().nanos());
        firing.add(timer);
        host.ports().metrics().count(Count.DUE_TIMERS);
        host.deliver(object, timer);
      }
    }
    // Those that were spilled from the mailbox would only be read, and delivered, again.
    if (!overflow.isEmpty()
        && due.size() + inMailbox() <= (BATCHES - 1) * batchRows()
        && (firing.isEmpty() || !firing.element().isGone())
        && !mustWait()) {
      var read =
          new ReadBack((key, _) -> TimerId.ofRow(key).object().equals(object) ? overflow : null);
      index.readBack(read.add(overflow, (long) batchRows() * ROW_BYTES), this::fire);
    }
  }

  /** Returns whether a timer that was due by then may still have to fire. */
  boolean owesBy(long millis) {
    return firstDueMillis <= millis;
  }

  boolean isIdle() {
    return firing.isEmpty() && due.isEmpty() && overflow.isEmpty();
  }

  private boolean mayFire() {
    return inMailbox() < BATCH_ROWS_MAX && host.tenure().hasRoom() && !mustWait();
  }

  /**
   * Those at the gate have a share of the window to themselves. If they counted, a lane would fire
   * one batch for each sync, however fast its timers had been set.
   */
  private int inMailbox() {
    return firing.size() - Math.clamp(index.bytesMax() / WINDOW_SHARE / ROW_BYTES, 0, atGate);
  }

  private boolean mustWait() {
    long nextDueMillis = due.isEmpty() ? firstDueMillis : due.element().dueMillis();
    return blocked || timers.mustWait(object, nextDueMillis);
  }

  /** Those that came back from the mailbox have queued up behind later ones. */
  private void unblock() {
    blocked = false;
    List<Timer> inOrder = due.stream().sorted(Comparator.comparing(Timer::key)).toList();
    due.clear();
    due.addAll(inOrder);
  }

  private boolean isSlow(long nowNanos) {
    boolean slow =
        firing.isEmpty()
            ? mustWait()
            : nowNanos - firing.element().deliveredAtNanos() > host.limits().burstNanos() / 4;
    boolean held = firing.isEmpty() && (blocked || timers.isHeld(object));
    int lanesMax = held ? HELD_LANES_MAX : SLOW_LANES_MAX;
    return host.isStuck(object)
        || (slow && (!overflow.isEmpty() || index.overflowCount() < lanesMax));
  }

  private int batchRows() {
    return Math.clamp(index.bytesMax() / WINDOW_SHARE / BATCHES / ROW_BYTES, 1, BATCH_ROWS_MAX);
  }
}
