package dev.holdfast.runtime.call;

import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.state.Life;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts each object's calls in doubt by when they were made, for the timers that name no calls.
 * Memory is bounded, and past the bound it errs only towards doubt: a call counts as older than it
 * is, or shares a counter with other objects' calls. {@link Doubts} locks it.
 */
final class DoubtedCallers {
  /** Some eight megabytes, if each has an object to itself. */
  private static final int TIMES_MAX = 32_768;

  private static final int SHARED_COUNTERS = 1 << 18;

  private final Map<String, TreeMap<Long, Integer>> timesByCaller = new HashMap<>();
  private int timeCount;

  /** A caller's calls are all here or all in the map. It is empty until it is needed. */
  private int[] shared = {};

  void add(StoredCall call) {
    String caller = callerOf(call);
    TreeMap<Long, Integer> times = timesByCaller.get(caller);
    if (times == null && (timeCount >= TIMES_MAX || isShared(caller))) {
      shared = shared.length == 0 ? new int[SHARED_COUNTERS] : shared;
      shared[counterOf(caller)]++;
    } else if (times == null || timeCount < TIMES_MAX) {
      times = timesByCaller.computeIfAbsent(caller, _ -> new TreeMap<>());
      timeCount += times.merge(call.madeAtMillis(), 1, Integer::sum) == 1 ? 1 : 0;
    } else if (times.firstKey() <= call.madeAtMillis()) {
      times.merge(times.floorKey(call.madeAtMillis()), 1, Integer::sum);
    } else {
      times.put(call.madeAtMillis(), times.pollFirstEntry().getValue() + 1);
    }
  }

  /** Taking the latest time that can be the call's leaves no other call counted as too young. */
  void remove(StoredCall call) {
    String caller = callerOf(call);
    TreeMap<Long, Integer> times = timesByCaller.get(caller);
    if (times == null) {
      Invariant.check(isShared(caller), "a call left doubt without having entered it");
      shared[counterOf(caller)]--;
      return;
    }
    Long time = times.floorKey(call.madeAtMillis());
    if (times.computeIfPresent(time, (_, calls) -> calls == 1 ? null : calls - 1) == null) {
      timeCount--;
    }
    if (times.isEmpty()) {
      timesByCaller.remove(caller);
    }
  }

  Verdict ofCallsMadeBy(Life life, long millis) {
    String caller = life.sign(life.object().toString());
    TreeMap<Long, Integer> times = timesByCaller.get(caller);
    if (times == null) {
      return isShared(caller) ? Verdict.UNKNOWN : Verdict.CLEAR;
    }
    return times.firstKey() <= millis ? Verdict.IN_DOUBT : Verdict.CLEAR;
  }

  private boolean isShared(String caller) {
    return shared.length > 0 && shared[counterOf(caller)] > 0;
  }

  /** It names the caller's life too, since the answers to a deleted object's calls are dropped. */
  private static String callerOf(StoredCall call) {
    return call.caller() + call.handler().substring(Life.unsigned(call.handler()).length());
  }

  private static int counterOf(String caller) {
    return Math.floorMod(caller.hashCode(), SHARED_COUNTERS);
  }
}
