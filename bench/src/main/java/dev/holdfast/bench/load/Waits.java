package dev.holdfast.bench.load;

import java.nio.file.*;
import java.util.*;

/** The waits of each half second, under the variant that the nodes then had. */
final class Waits {
  private static final String[] VARIANTS = System.getenv().getOrDefault("KNOBS", "-").split(",");
  private static final int[] COUNTS = new int[4000];
  private static long phase;
  private static int total;

  static synchronized void record(long micros) {
    long now = System.currentTimeMillis() / 500;
    if (now != phase && System.getenv("WAITS") != null) {
      String line = VARIANTS[(int) (phase % VARIANTS.length)] + " " + at(0.5) + " " + at(0.99) + "\n";
      try {
        Files.writeString(Path.of(System.getenv("WAITS")), line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      } catch (java.io.IOException e) {
        throw new IllegalStateException(e);
      }
      phase = now;
      total = 0;
      Arrays.fill(COUNTS, 0);
    }
    COUNTS[(int) Math.min(3999, micros / 50)]++;
    total++;
  }

  private static double at(double share) {
    int i = 0;
    for (int seen = COUNTS[0]; seen < share * total; seen += COUNTS[++i]) {}
    return i / 20.0;
  }
}
