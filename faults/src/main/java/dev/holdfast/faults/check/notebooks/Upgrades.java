package dev.holdfast.faults.check.notebooks;

import java.util.Map;
import java.util.TreeMap;

/** The times in which no node ran the first jar. */
public final class Upgrades {
  /** From the end of each upgrade to the start of the rollback that followed it, if one did. */
  private final TreeMap<Long, Long> ends = new TreeMap<>();

  public void upgraded(long time) {
    ends.put(time, Long.MAX_VALUE);
  }

  public void rollingBack(long time) {
    ends.replaceAll((_, end) -> Math.min(end, time));
  }

  boolean ranOnlyNewCode(long from, long to) {
    Map.Entry<Long, Long> latest = ends.lowerEntry(from);
    return latest != null && to < latest.getValue();
  }
}
