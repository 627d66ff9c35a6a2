package dev.holdfast.runtime.serving.feed;

import dev.holdfast.runtime.state.SchemaNumber;

record FixedNumber(int get) implements SchemaNumber {
  @Override
  public boolean is(int stored) {
    return stored == get;
  }
}
