package dev.holdfast.runtime.serving.socket;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.ExternalEvent;
import dev.holdfast.runtime.object.turn.Output;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.work.timer.ShardTimers;

/**
 * Stores the {@link Silence} of sessions, and runs a {@link Sweep} once one is too long. The shard
 * offers one every second until one has passed the gate and run {@code done}, so a refusal or a
 * failure needs no handling.
 */
record SilenceEvent(ShardSockets shard, Output done) implements ExternalEvent {
  @Override
  public void run(Turn turn) {
    var rows = new SocketRows(turn.state());
    long second = shard.sessions().second();
    boolean sweeps = false;
    for (SocketRows.Session session : rows.sessions()) {
      Silence silence = shard.sessions().stored(turn.address(), session).silence;
      if (silence.isTooLongAt(second)) {
        sweeps = true;
      } else if (shard.mayBequeath() && !rows.socketsOf(session.id(), 1).isEmpty()) {
        rows.noteSilence(session, silence.toStoreAt(second));
      }
    }
    if (sweeps) {
      new Sweep(turn, shard, ShardTimers.family(turn, rows.summary().family()), false).run();
    }
    turn.emit(done);
  }

  @Override
  public void failed(Turn turn, ApplicationException failure) {}

  @Override
  public void refused(Refusal reason) {}

  @Override
  public int weightBytes() {
    return 256;
  }
}
