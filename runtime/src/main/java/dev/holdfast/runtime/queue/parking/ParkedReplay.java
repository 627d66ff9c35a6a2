package dev.holdfast.runtime.queue.parking;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.state.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One pass over an object's parked events: answers, then messages, and timers last, so that no
 * time-out passes what it was waiting for. The timers go in the order in which they were due.
 *
 * <p>As an event it finds the next batch, and follows that batch into the mailbox. Each parked
 * event gets a turn of its own, under its own label, in case it kills the node. One that throws
 * keeps its place for the usual number of tries, since a stopped object parks its events untried.
 */
final class ParkedReplay implements Event {
  private static final int BATCH_MAX = 256;

  /** Timers and requests wait meanwhile, so only the first few throws are followed by a pause. */
  private static final int THROWS_WITH_PAUSE_MAX = 7;

  /**
   * Repeats go one event at a time, and requests wait for the timers. So once this many timers have
   * used up their tries, each further one gets a single try.
   */
  private static final int HOPELESS_TIMERS_MAX = 16;

  private final ParkedEvents shard;
  private final ObjectAddress object;

  /** Every answer and message whose notice is below this key has been tried. */
  private volatile Key from = Notice.ALL;

  /** Every timer whose place is below this has been tried. */
  private volatile Key timersFrom = Index.START;

  /** An event could not be run for now, so the rest of its batch must not run either. */
  private volatile boolean postponed;

  /** The rest of the batch was given up after a throw, and the next may follow without a pause. */
  private volatile boolean skipsPause;

  private volatile Throws thrown = new Throws(Label.NONE, 0, 0);

  private final AtomicInteger hopelessTimers = new AtomicInteger();

  /** A throw wastes the rest of its batch, so the batches after it begin small. */
  private volatile int batchSize = BATCH_MAX;

  /** An event was left parked for an owner with another jar. */
  private volatile boolean needsAnotherJar;

  /** The event that threw last, how often it has, and how often all have. */
  private record Throws(Label latest, int ofLatest, long ofAll) {
    Throws and(Label next) {
      return new Throws(next, next.equals(latest) ? ofLatest + 1 : 1, ofAll + 1);
    }
  }

  ParkedReplay(ParkedEvents shard, ObjectAddress object) {
    this.shard = shard;
    this.object = object;
  }

  ObjectAddress object() {
    return object;
  }

  boolean needsAnotherJar() {
    return needsAnotherJar;
  }

  @Override
  public void run(Turn turn) {
    if (!shard.isCurrent(this)) {
      return;
    }
    boolean pauses = postponed && !skipsPause;
    postponed = false;
    skipsPause = false;
    if (pauses) {
      turn.emit(() -> shard.pause(this));
      return;
    }

    List<Retry> batch = nextBatch(turn);
    batchSize = Math.min(2 * batchSize, BATCH_MAX);
    if (batch.isEmpty()) {
      turn.emit(() -> shard.end(this));
    } else {
      turn.emit(() -> {
        batch.forEach(retry -> shard.host().deliver(object, retry));
        shard.host().deliver(object, this);
      });
    }
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {
    turn.emit(() -> shard.end(this));
  }

  /** Returns none once all have been tried. */
  private List<Retry> nextBatch(Turn turn) {
    List<Retry> others = nextAnswersAndMessages(turn);
    if (!others.isEmpty()) {
      return others;
    }
    return shard.keepers().timersFrom(turn, timersFrom, batchSize).stream()
        .map(it -> new Retry(Notice.keyOf(it.label().name()), it.label(), it.place()))
        .toList();
  }

  private List<Retry> nextAnswersAndMessages(Turn turn) {
    var batch = new ArrayList<Retry>();
    for (var row : turn.state().scan(from, Notice.TIMERS, batchSize).list()) {
      Notice notice = Notice.decode(row.getValue());
      batch.add(new Retry(row.getKey(), notice.label(), null));
      if (notice.waiting() > 1) {
        // The next batch goes on with this queue, if there is more of it.
        for (Label label : shard.keepers().behind(turn, notice, batchSize - batch.size())) {
          batch.add(new Retry(row.getKey(), label, null));
        }
        break;
      }
    }
    return batch;
  }

  /** It does nothing unless its event is the one that the notice names by then. */
  private final class Retry implements Event {
    private final Key key;
    private final Label label;

    /** Only a timer has one. */
    private final @Nullable Key place;

    Retry(Key key, Label label, @Nullable Key place) {
      this.key = key;
      this.label = label;
      this.place = place;
    }

    @Override
    public void run(Turn turn) {
      Notice notice = Notice.at(turn, key);
      if (notice == null || !isDue(notice)) {
        return;
      }
      moveTo(UnaryOperator.identity());
      turn.state().write(key, null);
      shard.keepers().retry(turn, notice);
    }

    @Override
    public void failed(Turn turn, ApplicationException failure) {
      Notice notice = Notice.at(turn, key);
      if (notice == null || !isDue(notice)) {
        return;
      }
      thrown = thrown.and(label);
      if (thrown.ofLatest() >= notice.kind().throwsUntilParked()
          || hopelessTimers.get() >= HOPELESS_TIMERS_MAX) {
        // Timers come last, so no answer or message is cut short.
        hopelessTimers.addAndGet(notice.kind() == Notice.Kind.TIMER ? 1 : 0);
        park(turn, failure.getMessage());
      } else {
        batchSize = 1;
        skipsPause = thrown.ofAll() > THROWS_WITH_PAUSE_MAX;
        postpone(turn);
      }
    }

    /** The jar may never come, so a message is passed over. No timer may pass the others. */
    @Override
    public void awaitAnotherJar(Turn turn, ApplicationException failure) {
      Notice notice = Notice.at(turn, key);
      if (notice == null || notice.kind() != Notice.Kind.MESSAGE) {
        postpone(turn);
      } else {
        needsAnotherJar = true;
        park(turn, failure.getMessage());
      }
    }

    @Override
    public Label label() {
      return label;
    }

    @Override
    public void park(Turn turn, String reason) {
      Notice notice = Notice.at(turn, key);
      if (notice != null && isDue(notice)) {
        moveTo(Key::successor);
        turn.state().write(key, notice.withFailure(reason).encode());
      }
    }

    @Override
    public void postpone(Turn turn) {
      postponed = true;
    }

    private void moveTo(UnaryOperator<Key> next) {
      if (place == null) {
        from = next.apply(key);
      } else {
        timersFrom = next.apply(place);
      }
    }

    private boolean isDue(Notice notice) {
      return !postponed && notice.label().equals(label) && shard.isCurrent(ParkedReplay.this);
    }
  }
}
