package dev.holdfast.runtime.feed;

import dev.holdfast.runtime.port.Response;
import java.util.ArrayList;
import java.util.List;

/**
 * Those who wait to watch one topic. A joiner is admitted on the word of a probe that began after
 * it joined (G3), and only once the owner has found that the view exists at that probe's version or
 * a later one.
 */
final class Joiners {
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** {@code version} is the feed's, by the first answer that the joiner has waited for. */
  private record Waiter(Joiner joiner, long version) {}

  private List<Waiter> waiting = new ArrayList<>();
  private List<Waiter> probedFor = new ArrayList<>();

  void add(Joiner joiner) {
    waiting.add(new Waiter(joiner, UNKNOWN));
  }

  boolean isEmpty() {
    return waiting.isEmpty() && probedFor.isEmpty();
  }

  /** The probe that now begins speaks for all who have joined so far. */
  void onProbe() {
    probedFor = waiting;
    waiting = new ArrayList<>();
  }

  /** Admits whom the answer allows, if the copy {@code isCurrent}. The rest wait for another. */
  void onAnswer(Probe.Answer answer, Mirror mirror, boolean isCurrent) {
    for (Waiter waiter : takeProbedFor()) {
      long version = Math.min(waiter.version, answer.version());
      if (isCurrent && answer.existedAt() >= version) {
        waiter.joiner.admitted(new Watch(mirror, answer.version()));
      } else {
        waiting.add(new Waiter(waiter.joiner, version));
      }
    }
  }

  void onRefusal(Response response) {
    takeProbedFor().forEach(waiter -> waiter.joiner.refused(response));
  }

  /** Gives up all of them, unanswered. */
  List<Joiner> takeAll() {
    List<Waiter> all = takeProbedFor();
    all.addAll(waiting);
    waiting = new ArrayList<>();
    return all.stream().map(Waiter::joiner).toList();
  }

  private List<Waiter> takeProbedFor() {
    List<Waiter> taken = probedFor;
    probedFor = new ArrayList<>();
    return taken;
  }
}
