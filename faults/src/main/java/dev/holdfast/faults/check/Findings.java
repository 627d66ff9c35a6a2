package dev.holdfast.faults.check;

import dev.holdfast.faults.history.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;

/** Counts violations, and keeps the earliest few of each promise: the rest are usually echoes. */
public final class Findings {
  private static final int KEPT_PER_PROMISE = 3;
  private static final Comparator<Violation> BY_TIME = Comparator.comparingLong(Violation::time);

  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
  private final Map<Promise, List<Violation>> kept = new EnumMap<>(Promise.class);

  public synchronized Map<Promise, Long> counts() {
    return new EnumMap<>(counts);
  }

  public synchronized List<Violation> earliest() {
    return kept.values().stream().flatMap(List::stream).sorted(BY_TIME).toList();
  }

  public synchronized void add(Promise promise, String explanation, Event... evidence) {
    counts.merge(promise, 1L, Long::sum);
    List<Violation> few = kept.computeIfAbsent(promise, _ -> new ArrayList<>());
    few.add(new Violation(promise, explanation, List.of(evidence)));
    few.sort(BY_TIME);
    if (few.size() > KEPT_PER_PROMISE) {
      few.removeLast();
    }
  }

  /** Runs a step that reads an event. What cannot be read is a violation, and no reason to stop. */
  public void reading(Event event, Runnable step) {
    try {
      step.run();
    } catch (JacksonException | IllegalArgumentException e) {
      String why = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      add(Promise.CONTRACT, "this is malformed: " + why, event);
    }
  }
}
