package dev.holdfast.replication.wire;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;

/** For one experiment: settings that a file changes while the node runs. */
public final class Knobs {
  public static volatile long lingerMicros, waveTicks, rideMillis, leisureMillis = 50, patientTick, answersRide, turnsInline, syncsInline, foldMillis, hotMode, evacuates = 1;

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
            waveTicks = m.getOrDefault("P", 0L);
            rideMillis = m.getOrDefault("R", 0L);
            leisureMillis = m.getOrDefault("L", 50L);
            patientTick = m.getOrDefault("O", 0L);
            answersRide = m.getOrDefault("W", 0L);
            turnsInline = m.getOrDefault("I", 0L);
            syncsInline = m.getOrDefault("S", 0L);
            foldMillis = m.getOrDefault("F", 0L);
            hotMode = m.getOrDefault("H", 0L);
            evacuates = m.getOrDefault("E", 1L);
          } catch (Exception notYet) {
            continue;
          }
        }
      });
    }
  }

  private Knobs() {}
}
