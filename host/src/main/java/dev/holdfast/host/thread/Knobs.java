package dev.holdfast.host.thread;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;

/** A prototype's switches, which a script changes within a run. */
public final class Knobs {
  public static volatile long ll, hl, cl, nospin, off, on, crew, ww, noshun, nokeep;

  public static boolean env(String name) { return System.getenv(name) != null; }

  static {
    String file = System.getenv("KNOBS");
    if (file != null) {
      Thread.ofPlatform().daemon().name("knobs").start(() -> {
        while (true) {
          try {
            Thread.sleep(100);
            var m = new HashMap<String, Long>();
            for (String w : (env("K") ? System.getenv("K") : Files.readString(Path.of(file))).strip().split("\\+")) {
              String n = w.replaceAll("\\D", "");
              m.put(w.replaceAll("\\d", ""), n.isEmpty() ? 1 : Long.parseLong(n));
            }
            ll = m.getOrDefault("ll", 0L) * 1000;
            hl = m.getOrDefault("hl", 0L) * 1000;
            cl = m.getOrDefault("cl", 0L) * 1000;
            ww = m.getOrDefault("ww", 0L) * 1000;
            nospin = m.getOrDefault("nospin", 0L);
            off = m.getOrDefault("off", 0L);
            on = m.getOrDefault("on", 0L);
            noshun = m.getOrDefault("noshun", 0L);
            nokeep = m.getOrDefault("nokeep", 0L);
            crew = m.getOrDefault("crew", 0L);
          } catch (Exception e) {
          }
        }
      });
    }
  }
}
