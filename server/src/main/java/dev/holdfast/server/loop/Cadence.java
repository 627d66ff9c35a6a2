package dev.holdfast.server.loop;

/** A clock that linked nodes share: each adopts the latest time that it hears. */
public final class Cadence {
  public static final byte PROTOCOL = (byte) 240;
  private static volatile long offsetNanos = System.currentTimeMillis() * 1_000_000 - System.nanoTime();

  private Cadence() {}

  public static long nanos() {
    return System.nanoTime() + offsetNanos;
  }

  public static byte[] frame() {
    return java.nio.ByteBuffer.allocate(9).put(PROTOCOL).putLong(nanos()).array();
  }

  public static void onFrame(byte[] frame) {
    offsetNanos = Math.max(offsetNanos, java.nio.ByteBuffer.wrap(frame).getLong(1) - System.nanoTime());
  }
}
