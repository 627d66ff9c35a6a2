package dev.holdfast.runtime.socket;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.timer.ShardTimers;
import dev.holdfast.runtime.turn.ExternalEvent;
import dev.holdfast.runtime.turn.Output;
import dev.holdfast.runtime.turn.Turn;

/**
 * Runs a {@link Sweep} because a session has fallen silent. The shard offers one every second until
 * one has passed the gate and run {@code done}, so a refusal or a failure needs no handling.
 */
record SilenceEvent(ShardSockets shard, Output done) implements ExternalEvent {
  @Override
  public void run(Turn turn) {
    SocketRows.Summary summary = new SocketRows(turn.state()).summary();
    if (summary.sessions() > 0) {
      new Sweep(turn, shard, ShardTimers.family(turn, summary.family()), false).run();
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
