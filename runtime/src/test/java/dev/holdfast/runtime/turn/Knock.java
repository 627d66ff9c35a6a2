package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.Refusal;

/** An arrival that does nothing. */
record Knock() implements Arrival {
  @Override
  public void run(Turn turn) {}

  @Override
  public void failed(Turn turn, ApplicationException failure) {}

  @Override
  public void refused(Refusal reason) {}

  @Override
  public void abandoned() {}

  @Override
  public int weightBytes() {
    return 0;
  }
}
