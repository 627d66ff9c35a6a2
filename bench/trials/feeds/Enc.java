import dev.holdfast.api.Feed;
import dev.holdfast.sandbox.*;
import java.util.*;
import java.nio.file.*;
/** Enc JAR...: nanoseconds for each change in a message, under the sandbox's checkpoints. */
public class Enc {
  @SuppressWarnings("unchecked")
  public static void main(String[] a) throws Exception {
    var urls = new ArrayList<java.net.URL>();
    for (String s : a) urls.add(Path.of(s).toUri().toURL());
    var loader = new ApplicationLoader(urls, Enc.class.getClassLoader());
    var f = loader.loadClass("dev.holdfast.larkfield.SeatFeed").getDeclaredField("FEED"); f.setAccessible(true);
    var feed = (Feed.Binary<byte[], Object>) f.get(null);
    var make = feed.changeType().getDeclaredConstructors()[0]; make.setAccessible(true);
    var copy = feed.copier().apply(new byte[1_000_000]);
    var random = new SplittableRandom(1); var all = new ArrayList<Object>(); var held = new ArrayDeque<int[]>();
    for (int i = 0; i < 400_000; i++) {
      boolean pays = i % 2 == 1 && held.size() > 4000; int first = random.nextInt(3_999_990);
      int[] seats = pays ? held.remove() : random.nextInt(5) == 0 ? new int[] {first, first + 1, first + 2} : new int[] {first};
      if (!pays) held.add(seats);
      all.add(make.newInstance(seats, pays ? 2 : 1));
    }
    all.forEach(copy::apply);
    var cpu = java.lang.management.ManagementFactory.getThreadMXBean();
    long[] t = new long[1];
    for (int lap = 0; lap < 3; lap++) {
      for (int n : new int[] {800, 20_000, 80_000, 0}) {
        int reps = n == 0 ? 40 : Math.min(2000, 4_000_000 / n); t[0] = 0;
        for (int r = 0; r < reps; r++) {
          int at = random.nextInt(300_000); var part = new ArrayList<>(all.subList(at, at + n));
          HelperThread.run(() -> { long s = cpu.getCurrentThreadCpuTime(); if (n == 0) copy.encodeWhole(1); else copy.encodeChanges(0, 1, part); t[0] += cpu.getCurrentThreadCpuTime() - s; });
        }
        if (lap == 2) System.out.printf("%d: %d us; ", n, t[0] / reps / 1000);
      }
    }
    System.out.println(); System.exit(0);
  }
}
