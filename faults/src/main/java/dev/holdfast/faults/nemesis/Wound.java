package dev.holdfast.faults.nemesis;

/** A fault in force. Closing it heals it. */
@FunctionalInterface
public interface Wound extends AutoCloseable {
  Wound NONE = () -> {};

  @Override
  void close();
}
