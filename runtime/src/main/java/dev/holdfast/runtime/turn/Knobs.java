package dev.holdfast.runtime.turn;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** An experiment: changes the design four times a second, and reports each design's medians. */
public final class Knobs {
  public static volatile int design;
  static final LongAdder NANOS = new LongAdder();
  static final LongAdder REQUESTS = new LongAdder();
  static final LongAdder WAITED = new LongAdder();
  private static final int DESIGNS = 6;

  static {
    Thread.ofPlatform().daemon().start(Knobs::turn);
  }

  private Knobs() {}

  private static void turn() {
    var cells = new ArrayList<double[]>();
    double perHold = 1.235;
    double expected = Integer.getInteger("knobs.rate", 20_000) * perHold / 4;
    var system =
        (com.sun.management.OperatingSystemMXBean)
            java.lang.management.ManagementFactory.getOperatingSystemMXBean();
    try {
      for (long cpu = 0, busy = 0; ; design = (design + 1) % DESIGNS) {
        Thread.sleep(250);
        long before = cpu;
        cpu = system.getProcessCpuTime();
        double requests = REQUESTS.sumThenReset();
        double[] cell = {
          design,
          NANOS.sumThenReset() / 1e3 / requests * perHold,
          WAITED.sumThenReset() / 1e6 / requests,
          (cpu - before) / 250e6
        };
        if (requests > 0.6 * expected && ++busy > 8) {
          cells.add(cell);
          var text = new StringBuilder();
          for (int i = 0; i < DESIGNS; i++) {
            int each = i;
            List<double[]> own = cells.stream().filter(it -> it[0] == each).toList();
            text.append(
                "d%d n%d us %.1f wait %.2f cores %.2f%n"
                    .formatted(i, own.size(), median(own, 1), median(own, 2), median(own, 3)));
          }
          Files.writeString(Path.of(System.getProperty("java.io.tmpdir"), "knobs.txt"), text);
        }
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private static double median(List<double[]> cells, int column) {
    return cells.stream().mapToDouble(it -> it[column]).sorted().skip(cells.size() / 2).findFirst().orElse(0);
  }
}
