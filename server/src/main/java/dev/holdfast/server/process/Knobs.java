package dev.holdfast.server.process;

import java.nio.file.Files;
import java.nio.file.Path;

/** An experiment: settings that a script changes each second, and histograms for each. */
public final class Knobs {
  public static final int CYCLE = 0, BURST = 1, OVERSLEEP = 2, SYNC = 3, SYNC_WAIT = 4, SYNC_BACK = 5, TICK = 6;
  private static final String[] NAMES = {"cycle", "burst", "over", "sync", "presync", "back", "tick"};
  public static volatile int cell = 15, linger = 125, pace, mode;
  private static final int[][][] H = new int[16][7][1000];

  static {
    String file = System.getProperty("knobs");
    if (file != null) Thread.ofPlatform().daemon().name("knobs").start(() -> {
      while (true) {
        try {
          Thread.sleep(20);
          String[] w = Files.readString(Path.of(file)).trim().split(" ");
          if (w[0].equals("dump")) { dump(); return; }
          linger = Integer.parseInt(w[1]);
          pace = Integer.parseInt(w[2]);
          mode = Integer.parseInt(w[3]);
          cell = Integer.parseInt(w[0]);
        } catch (Exception e) {}
      }
    });
  }

  public static void note(int what, long nanos) {
    H[cell][what][(int) Math.clamp(nanos / 10_000, 0, 999)]++;
  }

  private static void dump() {
    for (int c = 0; c < 15; c++) {
      var line = new StringBuilder("HIST " + c);
      for (int w = 0; w < 7; w++) {
        long n = 0, sum = 0, seen = 0;
        for (int i = 0; i < 1000; i++) { n += H[c][w][i]; sum += H[c][w][i] * (10L * i + 5); }
        if (n == 0) continue;
        int i = 0;
        while ((seen += H[c][w][i]) < n * 0.99) i++;
        line.append(" " + NAMES[w] + " " + sum / n + "/" + i * 10);
      }
      System.err.println(line);
    }
  }
}
