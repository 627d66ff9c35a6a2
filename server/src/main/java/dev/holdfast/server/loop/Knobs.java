package dev.holdfast.server.loop;

import java.nio.file.Files;
import java.nio.file.Path;

/** For experiments only: settings that are read from the file KNOBS while the node runs. */
public final class Knobs {
  public static volatile long http = 1, hot = 2, inline, linger = 250, full = 750, reno, gather;

  private Knobs() {}

  static {
    String file = System.getenv("KNOBS");
    if (file != null) {
      Thread.ofPlatform().daemon().name("knobs").start(() -> {
        while (true) {
          try {
            for (String pair : Files.readString(Path.of(file)).trim().split(",")) {
              String[] parts = pair.split("=");
              Knobs.class.getField(parts[0]).setLong(null, Long.parseLong(parts[1]));
            }
            Thread.sleep(100);
          } catch (Exception e) {
            java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
          }
        }
      });
    }
  }
}
