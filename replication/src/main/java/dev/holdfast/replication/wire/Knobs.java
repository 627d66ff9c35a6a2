package dev.holdfast.replication.wire;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;

/** For one experiment: settings that a file changes while the node runs. */
public final class Knobs {
  public static volatile long lingerMicros, fixed, lazy = 1, callsMicros = 2000, answersRide, beatsRide, rideMillis = 20, reno, leisureMillis = 50, foldMillis, reads;

  static {
    String file = System.getProperty("knobs");
    if (file != null) {
      Thread.ofPlatform().daemon().name("knobs").start(() -> {
        while (true) {
          try {
            Thread.sleep(200);
            var m = new HashMap<String, Long>();
            for (String pair : Files.readString(Path.of(file)).trim().split(",")) {
              int at = pair.indexOf('=');
              m.put(pair.substring(0, at), Long.valueOf(pair.substring(at + 1)));
            }
            lingerMicros = m.getOrDefault("T", 0L);
            reads = m.getOrDefault("reads", 0L);
            fixed = m.getOrDefault("fix", 0L);
            lazy = m.getOrDefault("lazy", 1L);
            callsMicros = m.getOrDefault("C", 2000L);
            answersRide = m.getOrDefault("W", 0L);
            beatsRide = m.getOrDefault("hb", 0L);
            rideMillis = m.getOrDefault("ride", 20L);
            reno = m.getOrDefault("reno", 0L);
            leisureMillis = m.getOrDefault("L", 50L);
            foldMillis = m.getOrDefault("F", 0L);
          } catch (Exception notYet) {
            continue;
          }
        }
      });
    }
  }

  private Knobs() {}
}
