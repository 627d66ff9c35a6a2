package dev.holdfast.runtime.object.turn;

import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.admission.Admission;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.state.ObjectState;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers an activation's finished turns into {@linkplain Batch batches}, and keeps those in order
 * until the loop takes them. A worker cannot know that its next turn will block, so the loop may
 * seal the open batch too. E4: both do so under this lock, and a seal reads only what is committed.
 */
final class Batcher {
  /** A batch is sealed once it holds this much. */
  static final int BYTES_MAX = 256 << 10;

  /** A batch is sealed once its turns have taken this long. */
  static final long NANOS_MAX = 500_000;

  /** A mailbox entry, and its places in lists. */
  private static final int TURN_BYTES = 64;

  private static final int BUSY_ROWS_PER_TURN = 16;

  private final Turn turn;
  private final Admission admission;
  private final ArrayDeque<Batch> sealed = new ArrayDeque<>(1);
  private @Nullable Batch open;
  private boolean closed;

  /** Only the worker uses it. */
  private boolean full;

  Batcher(Turn turn, Admission admission) {
    this.turn = turn;
    this.admission = admission;
  }

  /**
   * For the worker: adds a turn whose writes are prepared to the open batch. Returns false if the
   * activation has ended, so that the turn counts for nothing.
   */
  synchronized boolean commit(MailboxEntry entry, int writtenBytes, boolean failed) {
    if (closed) {
      return false;
    }
    ObjectState state = turn.state();
    if (state.openBytes() + writtenBytes > Ownership.ENTRY_BYTES_MAX) {
      seal();
    }
    state.commit();
    turn.committed();
    Batch batch = batchFor(entry.endedAtNanos);
    batch.add(entry, turn.outputs(), writtenBytes > 0, failed);
    batch.applicationTurns += failed || turn.hasRunAHandler() ? 1 : 0;
    batch.resultBytes =
        state.openBytes() + batch.outputs.weightBytes() + (long) TURN_BYTES * batch.entries.size();
    full = batch.resultBytes >= BYTES_MAX;
    entry.ended = true;
    return true;
  }

  /** For the worker: has the loop refuse an arrival. It returns false as {@link #commit} does. */
  synchronized boolean refuse(MailboxEntry entry, Refusal reason, long nowNanos) {
    if (!closed) {
      batchFor(nowNanos).refused.add(new Batch.Refused(entry, reason));
      entry.ended = true;
    }
    return !closed;
  }

  /** For the worker: returns whether its last turn filled the batch. */
  boolean isFull() {
    return full;
  }

  /** For the worker: seals a batch, even with no turn, since the object may have shrunk. */
  synchronized void endBatch(long nowNanos) {
    full = false;
    if (!closed) {
      Batch batch = batchFor(nowNanos);
      describeObjectIn(batch);
      admission.setBusyBytes(batch.objectBytes);
      seal();
    }
  }

  /** For the loop: seals the open batch if a slow turn is keeping it open, and says so. */
  synchronized boolean sealIfOverdue(long nowNanos) {
    boolean overdue = open != null && nowNanos - open.openedAtNanos >= NANOS_MAX;
    if (overdue) {
      seal();
    }
    return overdue;
  }

  /** For the loop: returns the oldest sealed batch, if there is one. */
  synchronized @Nullable Batch poll() {
    return sealed.poll();
  }

  /** Returns whether the loop has taken every turn that has been committed. */
  synchronized boolean isEmpty() {
    return open == null && sealed.isEmpty();
  }

  /** For the loop: as {@link #close} if that would discard nothing. Returns whether it closed. */
  synchronized boolean closeIfEmpty() {
    closed |= isEmpty();
    return closed;
  }

  /** For the loop: lets no further turn commit, and returns the batches that it still has. */
  synchronized List<Batch> close() {
    closed = true;
    if (open != null) {
      sealed.add(open);
      open = null;
    }
    List<Batch> all = List.copyOf(sealed);
    sealed.clear();
    return all;
  }

  private Batch batchFor(long nowNanos) {
    if (open == null) {
      open = new Batch(nowNanos);
      describeObjectIn(open);
    }
    return open;
  }

  private void describeObjectIn(Batch batch) {
    batch.objectBytes = Activation.EMPTY_BYTES + turn.weightBytes();
    batch.instanceBytes = turn.instanceBytes();
    batch.filterBytes = turn.state().filterBytes();
    batch.pinned = turn.eventSource().isPinned();
  }

  /**
   * An object that only had to wait for a worker has few turns. It gets no help, since a node has
   * many workers and one loop.
   */
  private boolean isBehind(Batch batch) {
    return batch.waitedNanos >= NANOS_MAX
        && BUSY_ROWS_PER_TURN * batch.entries.size() >= turn.state().busyRows();
  }

  /** It charges at once, or workers could fill the heap while the loop was busy. */
  private void seal() {
    if (open != null) {
      open.section = turn.state().seal();
      open.isBehind = isBehind(open);
      admission.addResultBytes(open.resultBytes);
      admission.expectBusyBytes(open.instanceBytes, open.objectBytes);
      sealed.add(open);
      open = null;
    }
  }
}
