package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.SystemEvent;

/** A2: the news that an attempt's answer may have been missed. A new owner needs no telling. */
record Doubted(PendingCall call, Doubt cause) implements SystemEvent {
  @Override
  public void run(Turn turn) {
    call.caller().laneIn(turn).doubt(call, cause);
  }

  @Override
  public void abandoned() {
    var _ = call.caller().passToHeir(this);
  }
}
