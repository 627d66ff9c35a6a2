package dev.holdfast.runtime.serving.feed;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Those who wait to watch one topic. A joiner is admitted on the word of a probe that began after
 * it joined (G3), and that passed no timer for which a read would have waited (A3).
 */
final class Joiners {
  /** A joiner that late timers have kept waiting for so long is told to come again. */
  private static final long WAIT_NANOS_MAX = TimeUnit.SECONDS.toNanos(5);

  private record Waiting(Joiner joiner, long joinedAtNanos) {}

  private List<Waiting> waiting = new ArrayList<>();
  private List<Waiting> probedFor = new ArrayList<>();
  private long probedAtNanos;

  void add(Joiner joiner, long nowNanos) {
    waiting.add(new Waiting(joiner, nowNanos));
  }

  boolean isEmpty() {
    return waiting.isEmpty() && probedFor.isEmpty();
  }

  /** The probe that now begins speaks for all who have joined so far. */
  void onProbe(long nowNanos) {
    probedAtNanos = nowNanos;
    probedFor = waiting;
    waiting = new ArrayList<>();
  }

  /** Admits those for whom the answer speaks if the copy {@code isCurrent}, or has them wait on. */
  void onAnswer(Probe.Answer answer, Mirror mirror, boolean isCurrent) {
    for (Waiting it : takeProbedFor()) {
      long waitedNanos = probedAtNanos - it.joinedAtNanos;
      boolean isFresh = waitedNanos >= answer.behindNanos();
      if (isCurrent && isFresh) {
        it.joiner.admitted(new Watch(mirror, answer.version()));
      } else if (!isFresh && waitedNanos >= WAIT_NANOS_MAX) {
        it.joiner.refused(Problems.OVERLOADED);
      } else {
        waiting.add(it);
      }
    }
  }

  void onRefusal(Response response) {
    takeProbedFor().forEach(it -> it.joiner.refused(response));
  }

  /** Gives up all of them, unanswered. */
  List<Joiner> takeAll() {
    List<Waiting> all = takeProbedFor();
    all.addAll(waiting);
    waiting = new ArrayList<>();
    return all.stream().map(Waiting::joiner).toList();
  }

  private List<Waiting> takeProbedFor() {
    List<Waiting> taken = probedFor;
    probedFor = new ArrayList<>();
    return taken;
  }
}
