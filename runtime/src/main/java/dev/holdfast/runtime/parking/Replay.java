package dev.holdfast.runtime.parking;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.turn.Event;
import dev.holdfast.runtime.turn.Label;
import dev.holdfast.runtime.turn.Turn;
import java.util.ArrayList;
import java.util.List;

/**
 * One pass over an object's parked events, in the order of their names: answers, then messages, and
 * timers last, so that no time-out passes what it was waiting for.
 *
 * <p>As an event it finds the next batch, and follows that batch into the mailbox. Each parked
 * event gets a turn of its own, under its own label, in case it kills the node.
 */
final class Replay implements Event {
  private static final int BATCH_MAX = 256;

  private final ParkedEvents shard;
  private final ObjectAddress object;

  /** Every notice below this key has been tried. */
  private volatile Key from;

  /** An event could not be run for now, so the rest of its batch must not run either. */
  private volatile boolean postponed;

  /** False once it is known that no parked timer is left to try. */
  private volatile boolean owesTimers = true;

  /** An event was left parked for an owner with another jar. */
  private volatile boolean needsAnotherJar;

  Replay(ParkedEvents shard, ObjectAddress object) {
    this.shard = shard;
    this.object = object;
    from = Layout.PARKED.address(object);
  }

  ObjectAddress object() {
    return object;
  }

  boolean owesTimers() {
    return owesTimers;
  }

  boolean needsAnotherJar() {
    return needsAnotherJar;
  }

  @Override
  public void run(Turn turn) {
    if (!shard.isCurrent(this)) {
      return;
    }
    if (postponed) {
      postponed = false;
      turn.emit(() -> shard.pause(this));
      return;
    }
    owesTimers = owesTimers && Notice.hasTimers(turn);
    List<Retry> batch = nextBatch(turn);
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

  private List<Retry> nextBatch(Turn turn) {
    var batch = new ArrayList<Retry>();
    for (var row : turn.state().scan(from, Layout.PARKED.address(object).end(), BATCH_MAX).list()) {
      Notice notice = Notice.decode(row.getValue());
      batch.add(new Retry(row.getKey(), notice.label()));
      if (notice.waiting() > 1) {
        // The next batch goes on with this queue, if there is more of it.
        for (Label label : shard.keepers().behind(turn, notice, BATCH_MAX - batch.size())) {
          batch.add(new Retry(row.getKey(), label));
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

    Retry(Key key, Label label) {
      this.key = key;
      this.label = label;
    }

    @Override
    public void run(Turn turn) {
      Notice notice = Notice.at(turn, key);
      if (notice != null && isDue(notice)) {
        from = key;
        turn.state().write(key, null);
        shard.keepers().unpark(turn, notice).run();
      }
    }

    @Override
    public void failed(Turn turn, ApplicationException failure) {
      park(turn, failure.getMessage());
    }

    /** The jar may never come, so only an answer, which no time-out may pass, is waited for. */
    @Override
    public void awaitAnotherJar(Turn turn, ApplicationException failure) {
      Notice notice = Notice.at(turn, key);
      if (notice == null || notice.kind() == Notice.Kind.ANSWER) {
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
        from = key.successor();
        turn.state().write(key, notice.withFailure(reason).encode());
      }
    }

    @Override
    public void postpone(Turn turn) {
      postponed = true;
    }

    private boolean isDue(Notice notice) {
      return !postponed && notice.label().equals(label) && shard.isCurrent(Replay.this);
    }
  }
}
