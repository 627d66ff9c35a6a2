package dev.holdfast.bench.plan;

/** A stretch of the run's time, warm-up included, from its first moment up to its end. */
public record Span(long fromMicros, long toMicros) {
  public boolean contains(long micros) {
    return fromMicros <= micros && micros < toMicros;
  }
}
