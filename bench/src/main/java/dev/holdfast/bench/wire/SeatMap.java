package dev.holdfast.bench.wire;

import dev.holdfast.bench.plan.Hashes;
import org.jspecify.annotations.Nullable;

/** Every seat's state, with counts and a digest that keep up with each change. */
public final class SeatMap {
  public static final int FREE = 0;
  public static final int HELD = 1;
  public static final int SOLD = 2;

  private final byte[] states;
  private final int[] counts = new int[3];
  private long digest;

  public SeatMap(int seats) {
    states = new byte[seats];
    counts[FREE] = seats;
  }

  /** The state of that name, or -1. */
  public static int parseState(@Nullable String name) {
    return switch (name) {
      case "free" -> FREE;
      case "held" -> HELD;
      case "sold" -> SOLD;
      case null, default -> -1;
    };
  }

  public int seats() {
    return states.length;
  }

  public int get(int seat) {
    return states[seat];
  }

  public void set(int seat, int state) {
    int old = states[seat];
    if (old == state) return;
    digest += (state - old) * Hashes.mix(seat + 1L);
    counts[old]--;
    counts[state]++;
    states[seat] = (byte) state;
  }

  public void clear() {
    for (int seat = 0; seat < states.length; seat++) set(seat, FREE);
  }

  public int count(int state) {
    return counts[state];
  }

  /** Equal for equal maps, however they were arrived at. */
  public long digest() {
    return digest;
  }
}
