package dev.holdfast.server.process;

import java.util.Arrays;

/** An experiment: how fast is this core, and this memory, as the hot thread sees them? */
public final class SpeedProbe {
  private static final int[] FAR = new int[16 << 20];
  private static final int[] NEAR = new int[64 << 10];
  static { for (int i = 0; i < FAR.length; i++) FAR[i] = (i * 1664525 + 1013904223) & FAR.length - 1; }
  private long last, printed, busy, sink;
  private int n, at;
  private final long[] alu = new long[200], far = new long[200];

  private static long add(long s) {
    long a = s, b = s + 1, c = s + 2, d = s + 3, e = s + 4, f = s + 5;
    for (int i = 0; i < 200; i++) { a += b ^ i; b += c ^ a; c += d ^ i; d += e ^ c; e += f ^ i; f += s ^ e; }
    return a + b + c + d + e + f;
  }

  private static int chase(int at) {
    for (int i = 0; i < 5; i++) at = FAR[at];
    return at;
  }

  public void after(long ran, long now) {
    busy += ran;
    if (now - last < 10_000_000) return;
    last = now;
    sink += add(sink);
    long t0 = System.nanoTime();
    for (int i = 0; i < 20; i++) sink += add(sink);
    long t1 = System.nanoTime();
    for (int i = 0; i < 10; i++) at = chase(at);
    alu[n] = t1 - t0;
    far[n++] = (System.nanoTime() - t1) / 50;
    if (now - printed >= 500_000_000) {
      Arrays.sort(alu, 0, n);
      Arrays.sort(far, 0, n);
      System.err.println(new StringBuilder("PROBE ").append(System.currentTimeMillis()).append(' ').append(busy * 100 / (now - printed)).append(' ').append(alu[n / 2] / 100).append(' ').append(far[n / 2]));
      printed = now; busy = 0; n = 0;
    }
  }
}
