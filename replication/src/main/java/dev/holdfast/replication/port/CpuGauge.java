package dev.holdfast.replication.port;

/** Says how the loop's time has been spent. It is read on the loop, about twice a second. */
public interface CpuGauge {
  /** For how long the loop has run, and for how long it has been ready to run and had no core. */
  record Usage(long runNanos, long waitNanos) {}

  /** Returns the usage since the last call, or zeros if it is not known. */
  Usage read();
}
