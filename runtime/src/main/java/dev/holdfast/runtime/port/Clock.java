package dev.holdfast.runtime.port;

/** The passing of time, as any thread sees it. No promise of the output gate rests on it. */
public interface Clock {
  /** Returns nanoseconds since some fixed moment. It never goes back. */
  long nanos();

  /** Returns milliseconds since 1970. It may jump either way. */
  long wallMillis();

  /** Returns the time by which clients date their keys. It too may jump either way. */
  default long clusterMillis() {
    return wallMillis();
  }
}
