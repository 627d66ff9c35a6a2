package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.guard.Guard;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.state.ObjectState;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker's side of an object. It runs turns for as long as the mailbox has any, and posts each
 * result to the loop without waiting for it, so that no turn delays the answer to the one before.
 */
final class TurnRunner implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(TurnRunner.class);
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A smaller result is covered by its event's charge, so ordinary turns share no counter. */
  private static final int SMALL_RESULT_BYTES = 4 << 10;

  private final Resident resident;
  private final Residents node;
  private final Mailbox mailbox;
  private final Turn turn;
  private final RuntimePorts ports;
  private boolean loaded;
  private long objectBytes;
  private long quietUntilNanos;

  TurnRunner(Resident resident, Residents node, Mailbox mailbox, Turn turn, RuntimePorts ports) {
    this.resident = resident;
    this.node = node;
    this.mailbox = mailbox;
    this.turn = turn;
    this.ports = ports;
    quietUntilNanos = ports.clock().nanos();
  }

  @Override
  public void run() {
    Clock clock = ports.clock();
    long startedNanos = clock.nanos();
    for (long now = startedNanos; now - startedNanos < SLICE_NANOS; now = clock.nanos()) {
      if (node.isLoopBehind()) {
        // The loop takes its tasks in order, so this one comes after the results that wait.
        ports.loop().execute(() -> ports.workers().execute(this));
        return;
      }
      Mailbox.Letter letter = mailbox.take(now);
      if (letter == null) {
        return;
      }
      // The turns ahead of it may have used up the room that there was when it was admitted.
      if (letter.event() instanceof Arrival arrival && !hasRoom()) {
        ports.loop().execute(() -> resident.shed(arrival));
      } else {
        try {
          handBack(runTurn(letter.event(), Math.max(0, now - letter.postedAtNanos())));
        } catch (ObjectState.Fenced _) {
          ports.loop().execute(() -> Resident.abandon(letter.event()));
          return;
        }
      }
    }
    // Objects that are waiting for a worker go first.
    ports.workers().execute(this);
  }

  private boolean hasRoom() {
    return resident.hasRoom() && (loaded || resident.mayLoad());
  }

  /** Until the loop has weighed a large result, only this count keeps workers from making more. */
  private void handBack(TurnResult result) {
    long bytes =
        result.outputBytes()
            + (result.entry() == null ? 0 : result.entry().length)
            + Math.max(0, result.objectBytes() - objectBytes);
    long counted = bytes > SMALL_RESULT_BYTES ? bytes : 0;
    loaded = true;
    objectBytes = result.objectBytes();
    node.addUncommittedBytes(counted);
    ports
        .loop()
        .execute(() -> {
          node.addUncommittedBytes(-counted);
          resident.commit(result);
        });
  }

  private TurnResult runTurn(Event event, long queuedNanos) {
    turn.state().begin(resident.foldedEntries(), resident.cacheBytesMax());
    turn.begin(ports.clock().wallMillis());
    byte[] entry;
    boolean failed = false;
    try {
      entry = Guard.<byte @Nullable []>call(() -> apply(event));
    } catch (ApplicationException failure) {
      failed = true;
      report(failure);
      turn.undo();
      turn.discardInstance();
      event.failed(turn, failure);
      entry = turn.state().commit();
    }
    turn.leaveTrace();
    return TurnResult.of(event, entry, turn, failed, queuedNanos, ports.clock().nanos());
  }

  private byte @Nullable [] apply(Event event) {
    event.run(turn);
    turn.end();
    return turn.state().commit();
  }

  private void report(ApplicationException failure) {
    long now = ports.clock().nanos();
    if (now - quietUntilNanos >= 0) {
      quietUntilNanos = now + LOG_INTERVAL_NANOS;
      LOG.warn("A turn of {} threw, and was undone", turn.address(), failure);
    }
  }
}
