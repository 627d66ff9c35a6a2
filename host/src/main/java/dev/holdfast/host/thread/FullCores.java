package dev.holdfast.host.thread;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the cores that have no time to spare while others have. A hot thread fills such a core, or
 * interrupts do, or another program or the host has taken it. Whatever is put there either delays
 * what matters most, or stands still, and with it all who need its locks or a safepoint.
 */
final class FullCores {
  /** With less on the other cores, one that is full is so by chance. */
  private static final double IDLE_TO_LEAVE = 0.08;

  /** With less on the other cores, they are no better. */
  private static final double IDLE_TO_STAY_AWAY = 0.02;

  private Map<Integer, Ticks> last = Map.of();
  private Map<Integer, Ticks> lately = Map.of();
  private BitSet wereFull = new BitSet();
  private BitSet shunned = new BitSet();

  private record Ticks(long all, long idle, long nice) {
    /** The last two of a line's ten counts are part of the first two. */
    static Ticks of(String[] fields) {
      long all = 0;
      for (int i = 1; i <= 8; i++) {
        all += Long.parseLong(fields[i]);
      }
      long idle = Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
      return new Ticks(all, idle, Long.parseLong(fields[2]));
    }

    Ticks since(Ticks then) {
      return new Ticks(all - then.all, idle - then.idle, nice - then.nice);
    }

    /** Nice work gives way, and would otherwise be chased out of its corner. */
    boolean isFull() {
      return all > 0 && idle <= 0 && 2 * nice < all;
    }

    double idleShare() {
      return (double) idle / Math.max(1, all);
    }
  }

  /** Takes the lines of {@code /proc/stat}, and returns the cores to keep off until the next. */
  BitSet onReading(List<String> lines, BitSet allowed) {
    count(lines, allowed);
    var full = new BitSet();
    lately.forEach((core, ticks) -> full.set(core, ticks.isFull()));
    // Linux may grant a moment of each second on a core that is taken.
    var still = (BitSet) full.clone();
    still.or(wereFull);
    shunned.and(still);
    wereFull = full;
    double idle = meanIdleBeside(full);
    if (idle >= IDLE_TO_LEAVE) {
      shunned.or(full);
    }
    if (idle < IDLE_TO_STAY_AWAY || 2 * shunned.cardinality() > allowed.cardinality()) {
      shunned = new BitSet();
    }
    return (BitSet) shunned.clone();
  }

  /** Returns the largest share of the time between the last two readings that a core was idle. */
  double mostIdle() {
    return lately.values().stream().mapToDouble(Ticks::idleShare).max().orElse(0);
  }

  private double meanIdleBeside(BitSet full) {
    return lately.entrySet().stream()
        .filter(it -> !full.get(it.getKey()))
        .mapToDouble(it -> it.getValue().idleShare())
        .average()
        .orElse(0);
  }

  private void count(List<String> lines, BitSet allowed) {
    var now = new HashMap<Integer, Ticks>();
    var growth = new HashMap<Integer, Ticks>();
    for (String line : lines) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        String[] fields = line.split(" ", -1);
        int core = Integer.parseInt(fields[0].substring("cpu".length()));
        if (allowed.get(core)) {
          Ticks ticks = Ticks.of(fields);
          now.put(core, ticks);
          growth.put(core, ticks.since(last.getOrDefault(core, ticks)));
        }
      }
    }
    last = now;
    lately = growth;
  }
}
