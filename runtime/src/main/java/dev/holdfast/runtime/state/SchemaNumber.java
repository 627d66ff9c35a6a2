package dev.holdfast.runtime.state;

/** The number that one declaration's schema has in its object's {@link SchemaTable}. */
public interface SchemaNumber {
  /** Within a turn that may write: returns the number, and stores the schema if it is new. */
  int get();

  /** Returns whether a number that was stored earlier stands for this same schema. */
  boolean is(int stored);
}
