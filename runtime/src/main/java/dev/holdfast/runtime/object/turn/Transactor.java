package dev.holdfast.runtime.object.turn;

import dev.holdfast.codec.SchemaConflictException;
import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.admission.Admission;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.guard.Guard;
import dev.holdfast.runtime.port.RuntimePorts;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one turn at a time, and commits all of it or nothing. For an activation's worker. */
final class Transactor {
  private static final Logger LOG = LoggerFactory.getLogger(TurnRunner.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One reload can overtake any turn, and a load for it alone would be dear. */
  private static final int OVERTAKINGS_MAX = 2;

  /** But it is cheaper than to lose so long a turn again, whose request has a deadline. */
  private static final long LONG_TURN_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What became of a mailbox entry. */
  enum Result {
    /** The open batch has its turn, or the turn that took the place of one that threw. */
    COMMITTED,
    /** Its turn was undone because the application was reloaded, and must be run again. */
    RELOADED,
    /**
     * Its turn was undone, to save {@link RetiredCopies} first or for want of disk. It must be run
     * again once there is room.
     */
    AWAITS_ROOM,
    /** The activation ended during its turn. */
    TOO_LATE
  }

  private final Turn turn;
  private final Batcher batcher;
  private final Admission admission;
  private final ObjectHost host;
  private final RuntimePorts ports;
  private @Nullable Long reportedAtNanos;
  private int heapShortages;

  /** How many turns in a row a reload has overtaken. */
  private int overtakings;

  /** The last mailbox entry whose turn was interrupted to free its thread. */
  private volatile @Nullable MailboxEntry interrupted;

  Transactor(Turn turn, Batcher batcher, Admission admission, ObjectHost host) {
    this.admission = admission;
    this.turn = turn;
    this.batcher = batcher;
    this.host = host;
    ports = host.ports();
    heapShortages = ports.heapShortages().getAsInt();
  }

  /**
   * For any thread: has a mailbox entry's turn fail at the next reload, as a repeat would block
   * again.
   */
  void beforeInterrupting(@Nullable MailboxEntry entry) {
    interrupted = entry;
  }

  /**
   * Runs the turn that has begun, in which {@code action} is done with the mailbox entry's event.
   */
  Result run(MailboxEntry entry, BiConsumer<Event, Turn> action) {
    return run(entry, action, false);
  }

  /**
   * The same. A turn that {@code mayBeGivenUp} runs aside, since its stop would otherwise undo all
   * the turns beside it.
   */
  Result run(MailboxEntry entry, BiConsumer<Event, Turn> action, boolean mayBeGivenUp) {
    turn.eventSource().begin(entry.event);
    Result result =
        overtakings < OVERTAKINGS_MAX && !mayBeGivenUp
            ? attempt(entry, action)
            : turn.runAside(() -> attempt(entry, action));
    if (result != Result.RELOADED) {
      overtakings = 0;
    } else if (ports.clock().nanos() - entry.beganAtNanos >= LONG_TURN_NANOS) {
      overtakings = OVERTAKINGS_MAX;
    } else {
      overtakings++;
    }
    return result;
  }

  private Result attempt(MailboxEntry entry, BiConsumer<Event, Turn> action) {
    int writtenBytes;
    try {
      writtenBytes = Guard.call(() -> apply(entry.event, action));
    } catch (ApplicationException failure) {
      return recover(entry, failure);
    }
    return commit(entry, writtenBytes, false);
  }

  private Result recover(MailboxEntry entry, ApplicationException failure) {
    turn.state().requireSound();
    if (entry == interrupted) {
      interrupted = null;
    } else if (turn.ranReplacedCode()) {
      turn.undo();
      turn.leaveTrace();
      return Result.RELOADED;
    }
    if (savesCopiesBefore(entry)) {
      return Result.AWAITS_ROOM;
    }
    report(failure);
    return commit(entry, replaceTurnOf(entry.event, failure), true);
  }

  /** None of the application's code runs here, and what fails would fail at each next owner too. */
  private int replaceTurnOf(Event event, ApplicationException failure) {
    try {
      turn.undo();
      SchemaConflictException conflict = turn.state().conflict();
      if (conflict == null) {
        event.failed(turn, failure);
      } else {
        turn.emit(() -> host.waitingObjects().add(turn.address(), conflict));
        event.awaitAnotherJar(turn, failure);
      }
      return prepare();
    } catch (Invariant.Violation violation) {
      throw violation;
    } catch (RuntimeException again) {
      throw turn.state().fail(again);
    }
  }

  /** If the turn had no room for its {@link RetiredCopies}, saves some in its place. */
  private boolean savesCopiesBefore(MailboxEntry entry) {
    var rows = turn.state().copiesToSaveFirst();
    if (rows.isEmpty()) {
      return false;
    }
    var copies =
        new MailboxEntry(
            new RetiredCopies(rows), MailboxEntry.Source.BOOKKEEPING, entry.beganAtNanos);
    turn.undo();
    int writtenBytes;
    try {
      writtenBytes = Guard.call(() -> apply(copies.event, Event::run));
    } catch (ApplicationException failure) {
      report(failure);
      return false;
    }
    // Its constructor may have read that the copies are absent.
    turn.discardInstance();
    var _ = commit(copies, writtenBytes, false);
    return true;
  }

  private int apply(Event event, BiConsumer<Event, Turn> action) {
    try {
      action.accept(event, turn);
      requireNoConflict();
      turn.end();
      requireNoConflict();
    } catch (SchemaConflictException conflict) {
      throw turn.state().doom(conflict);
    }
    if (turn.ranReplacedCode()) {
      throw new IllegalStateException("the application was reloaded during this turn");
    }
    return prepare();
  }

  /** Does all of a commit that can fail, and returns the most that it will add to the section. */
  private int prepare() {
    turn.state().runEngine(turn::beforeCommit);
    return turn.state().prepareCommit();
  }

  private Result commit(MailboxEntry entry, int writtenBytes, boolean failed) {
    turn.state().requireSound();
    turn.leaveTrace();
    if (entry.arrival == null
        && entry.event != FeedRecords.STORE
        && !admission.maySaveOwnWork(writtenBytes, turn.state()::freedBytes)) {
      turn.undo();
      return Result.AWAITS_ROOM;
    }
    discardInstanceIfHeapRanShort();
    entry.endedAtNanos = ports.clock().nanos();
    return batcher.commit(entry, writtenBytes, failed) ? Result.COMMITTED : Result.TOO_LATE;
  }

  /**
   * Nobody can tell whose fields have grown, and any instance may be built again. A reload counts
   * as a shortage too, but the instance that follows it is new, and may have been dear to make.
   */
  private void discardInstanceIfHeapRanShort() {
    int shortages = ports.heapShortages().getAsInt();
    boolean isNew = turn.takeChangeOfLoad();
    if (shortages != heapShortages) {
      heapShortages = shortages;
      if (!isNew) {
        turn.discardInstance();
      }
    }
  }

  /** A handler, or a feed's view, may have caught the conflict and carried on without the value. */
  private void requireNoConflict() {
    SchemaConflictException conflict = turn.state().conflict();
    if (conflict != null) {
      throw conflict;
    }
  }

  private void report(ApplicationException failure) {
    long now = ports.clock().nanos();
    if (reportedAtNanos == null || now - reportedAtNanos >= LOG_INTERVAL_NANOS) {
      reportedAtNanos = now;
      LOG.warn("A turn of {} threw, and was undone", turn.address(), failure);
    }
  }
}
