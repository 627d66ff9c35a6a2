package dev.holdfast.simulator.world;

import java.util.HashMap;
import java.util.Map;

/**
 * The calls, by their keys, of which an attempt broke, or was under way while its sender stood
 * still or had its clock moved.
 */
public final class Mishaps {
  private final Map<String, Long> firstByKey = new HashMap<>();

  void record(String key, long time) {
    firstByKey.merge(key, time, Math::min);
  }

  public boolean hadStruck(String key, long time) {
    return firstByKey.getOrDefault(key, Long.MAX_VALUE) <= time;
  }
}
