package dev.holdfast.host.thread;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Finds the cores that have no time to spare while others have. A hot thread fills such a core, or
 * interrupts do, or another program or the host has taken it. Whatever is put there either delays
 * what matters most, or stands still, and with it all who need its locks or a safepoint.
 */
final class FullCores {
  /** Until the others have each been idle for so many ticks, one that was not is full by chance. */
  private static final int IDLE_TICKS_TO_LEAVE = 6;

  /** With less on the other cores, they are no better. */
  private static final double IDLE_TO_STAY_AWAY = 0.02;

  private Map<Integer, Ticks> last = Map.of();
  private Map<Integer, Ticks> lately = Map.of();
  private double idleShare;
  private final BitSet shunned = new BitSet();

  /** For each core that is full, the idle ticks that another has had since it became so. */
  private final Map<Integer, Double> missedTicks = new HashMap<>();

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
    idleShare = meanOfTheRest(Ticks::idleShare);
    double idleTicks = meanOfTheRest(Ticks::idle);
    lately.forEach((core, ticks) -> review(core, ticks.isFull(), idleTicks));
    if (idleShare < IDLE_TO_STAY_AWAY || 2 * shunned.cardinality() > allowed.cardinality()) {
      shunned.clear();
    }
    return (BitSet) shunned.clone();
  }

  /** Returns for how much of the last period a core that is not full was idle, on average. */
  double idleShare() {
    return idleShare;
  }

  private void review(int core, boolean isFull, double idleTicks) {
    if (isFull) {
      if (missedTicks.merge(core, idleTicks, Double::sum) >= IDLE_TICKS_TO_LEAVE) {
        shunned.set(core);
      }
    } else if (missedTicks.remove(core) == null) {
      shunned.clear(core); // Not at once: Linux may grant a moment of each second on a taken core.
    }
  }

  private double meanOfTheRest(ToDoubleFunction<Ticks> figure) {
    return lately.values().stream().filter(it -> !it.isFull()).mapToDouble(figure).average().orElse(0);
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
