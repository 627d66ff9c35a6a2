package dev.holdfast.runtime.request;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.Chore;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each object that has idempotency keys a turn in which to age them, in passes over the
 * shard. A pass begins only once a key's whole life has gone by since the last one ended. That is
 * time which some owner has seen pass on its monotonic clock, so no setting of a wall clock can
 * shorten it.
 *
 * <p>The shard's head says how much of the wait is over. Any smaller value is safe as well, since
 * it only lets keys live longer. For the loop only, but where a method says otherwise.
 */
final class KeyExpiry {
  /** A takeover forgets the wait since the last save. */
  private static final int SAVES_PER_WAIT = 16;

  private static final int OBJECTS_PER_STEP = 64;

  private final ObjectHost host;
  private final Consumer<Turn> age;
  private volatile boolean mayHaveKeys;
  private long waitedNanos;
  private long savedAtNanos;

  /** Null between passes. */
  private @Nullable Step step;

  /** Some objects of a pass. A turn that has not begun by the deadline does nothing. */
  private final class Step {
    private List<ObjectAddress> objects = List.of();
    private boolean isRead;
    private int unfinished;
    private long deadlineNanos;

    Step(@Nullable ObjectAddress after) {
      host.read(
          store -> store.objectsWith(Layout.REQUEST_KEYS, after, OBJECTS_PER_STEP), this::start);
    }

    private void start(List<ObjectAddress> found) {
      objects = found;
      isRead = true;
      unfinished = found.size();
      deadlineNanos = host.ports().clock().nanos() + host.limits().deadlineNanos();
      if (!found.isEmpty()) {
        mayHaveKeys = true;
      }
      found.forEach(object -> host.deliver(object, new Chore(this::ageInTime)));
    }

    /** A stuck object must not be aged late in this pass, and again at once in the next. */
    private void ageInTime(Turn turn) {
      if (host.ports().clock().nanos() - deadlineNanos < 0) {
        age.accept(turn);
      }
      turn.emit(() -> unfinished--);
    }

    boolean isOver(long nowNanos) {
      return isRead && (unfinished == 0 || nowNanos - deadlineNanos >= 0);
    }
  }

  KeyExpiry(ObjectHost host, Head head, Consumer<Turn> age) {
    this.host = host;
    this.age = age;
    waitedNanos = head.recordOf(Layout.REQUEST_KEYS).map(Decoder::number).orElse(0L);
    savedAtNanos = host.ports().clock().nanos();
    mayHaveKeys = head.hasRequestKeys();
  }

  /** For workers: an object is writing a key. */
  void onKey() {
    if (!mayHaveKeys) {
      mayHaveKeys = true;
    }
  }

  /** A shard with no keys writes nothing. */
  void tick(long nowNanos) {
    long lifeNanos = host.limits().keyLifeNanos();
    if (step != null) {
      savedAtNanos = nowNanos;
      if (step.isOver(nowNanos) && host.tenure().hasRoom()) {
        step = step.objects.size() < OBJECTS_PER_STEP ? null : new Step(step.objects.getLast());
      }
    } else if (!mayHaveKeys) {
      savedAtNanos = nowNanos;
    } else if (nowNanos - savedAtNanos >= lifeNanos / SAVES_PER_WAIT) {
      waitedNanos += nowNanos - savedAtNanos;
      savedAtNanos = nowNanos;
      // Saved before any object is aged, so that a new owner does not age that object again.
      boolean isDue = waitedNanos >= lifeNanos;
      save(isDue ? 0 : waitedNanos);
      if (isDue) {
        mayHaveKeys = false; // The pass finds the objects that have any, and so does a new key.
        step = new Step(null);
      }
    }
  }

  private void save(long nanos) {
    waitedNanos = nanos;
    byte[] key = Layout.headOf(Layout.REQUEST_KEYS).bytes();
    host.tenure().append(new Changes().put(key, new Encoder().number(nanos).toBytes()).toBytes());
  }
}
