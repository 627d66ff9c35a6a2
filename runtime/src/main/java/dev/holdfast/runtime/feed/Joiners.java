package dev.holdfast.runtime.feed;

import dev.holdfast.runtime.port.Response;
import java.util.ArrayList;
import java.util.List;

/**
 * Those who wait to watch one topic. A joiner is admitted on the word of a probe that began after
 * it joined (G3).
 */
final class Joiners {
  private List<Joiner> waiting = new ArrayList<>();
  private List<Joiner> probedFor = new ArrayList<>();

  void add(Joiner joiner) {
    waiting.add(joiner);
  }

  boolean isEmpty() {
    return waiting.isEmpty() && probedFor.isEmpty();
  }

  /** The probe that now begins speaks for all who have joined so far. */
  void onProbe() {
    probedFor = waiting;
    waiting = new ArrayList<>();
  }

  /** Admits those for whom the answer speaks if the copy {@code isCurrent}, or has them wait on. */
  void onAnswer(Probe.Answer answer, Mirror mirror, boolean isCurrent) {
    if (isCurrent) {
      takeProbedFor().forEach(joiner -> joiner.admitted(new Watch(mirror, answer.version())));
    } else {
      waiting.addAll(takeProbedFor());
    }
  }

  void onRefusal(Response response) {
    takeProbedFor().forEach(joiner -> joiner.refused(response));
  }

  /** Gives up all of them, unanswered. */
  List<Joiner> takeAll() {
    List<Joiner> all = takeProbedFor();
    all.addAll(waiting);
    waiting = new ArrayList<>();
    return all;
  }

  private List<Joiner> takeProbedFor() {
    List<Joiner> taken = probedFor;
    probedFor = new ArrayList<>();
    return taken;
  }
}
