package dev.holdfast.bench.watch;

/** A watcher was sent something that the contract forbids. */
final class FeedException extends RuntimeException {
  FeedException(String message) {
    super(message);
  }
}
