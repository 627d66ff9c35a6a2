package dev.holdfast.runtime.turn;

/** An arrival that does nothing. */
record Knock() implements Arrival {
  @Override
  public void run(Turn turn) {}

  @Override
  public void failed(Turn turn, Throwable failure) {}

  @Override
  public void refused() {}

  @Override
  public void abandoned() {}

  @Override
  public int weightBytes() {
    return 0;
  }
}
