package dev.holdfast.server.turn;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The detector on real heaps, each in a process of its own with the collector that nodes use. */
class LeakDetectorTest {
  private static final int PIECE_BYTES = 16 << 10;

  @SuppressWarnings("UnusedVariable") // Writing it keeps the compiler from leaving garbage out.
  private static volatile byte[] garbage = {};

  @Test
  void garbageThatIsMadeDuringACollectionIsNoShortage() throws IOException {
    assertThat(run("flood", "-Xmx256m")).contains("shortages 0");
  }

  @Test
  void aHeapOfTwoGigabytesMayHoldOneAndAHalfOfGarbageWithNoCollectionForced() throws IOException {
    assertThat(run("litter", "-Xmx2g")).contains("shortages 0, collections 0");
  }

  /** The collector is told to start no cycle of its own until the heap is full. */
  private static String run(String scenario, String heap) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(heap);
    command.addAll(
        List.of("-XX:+UseZGC", "-XX:+ZCollectionIntervalOnly", "-XX:ActiveProcessorCount=2"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(Child.class.getName(), scenario));
    Process child = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(child.getInputStream().readAllBytes(), UTF_8);
  }

  private static void makeGarbage(long bytes) {
    for (long made = 0; made < bytes; made += PIECE_BYTES) {
      garbage = new byte[PIECE_BYTES];
      var _ = LeakDetector.INSTANCE.charge("handler", PIECE_BYTES);
    }
  }

  static final class Child {
    /** Many small objects take long to mark, which gives the garbage time to fill the heap. */
    @SuppressWarnings("JdkObsolete")
    private static final List<Object> LIVE = new LinkedList<>();

    private Child() {}

    static void main(String[] arguments) throws InterruptedException {
      if (arguments[0].equals("flood")) {
        Stream.generate(Object::new).limit(1_000_000).forEach(LIVE::add);
        Runnable flood = () -> makeGarbage(8L << 30);
        for (Thread one :
            Stream.generate(() -> Thread.ofPlatform().start(flood)).limit(4).toList()) {
          one.join();
        }
      } else {
        makeGarbage(1536L << 20);
      }
      for (Thread thread : Thread.getAllStackTraces().keySet()) {
        if (thread.getName().equals("leak-detector")) {
          thread.join();
        }
      }
      System.out.printf(
          "shortages %d, collections %d, live %d%n",
          LeakDetector.INSTANCE.shortages(),
          ManagementFactory.getGarbageCollectorMXBeans().stream()
              .mapToLong(GarbageCollectorMXBean::getCollectionCount)
              .sum(),
          LIVE.size());
    }
  }
}
