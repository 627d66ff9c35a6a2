package dev.holdfast.server.loop;

import java.nio.file.Files;
import java.nio.file.Path;

/** Settings that bench/knobs.py changes within a run. For trials only. */
public final class Knobs {
  public static volatile long linger = -1, hlinger = -1, spin = 600, gap = 0, wait = 8, patience = 8, away = 0, feed = 500, full = 750, a = 0, b = 0, c = 0;

  static {
    String file = System.getenv("KNOBS");
    if (file != null) {
      Thread.ofPlatform().daemon().name("knobs").start(() -> {
        while (true) {
          try {
            Thread.sleep(100);
            for (String pair : Files.readString(Path.of(file)).strip().split(" ")) {
              Knobs.class.getField(pair.split("=")[0]).setLong(null, Long.parseLong(pair.split("=")[1]));
            }
          } catch (Exception e) {
            continue;
          }
        }
      });
    }
  }
}
