package dev.holdfast.runtime.object.containment;

import dev.holdfast.runtime.port.TurnTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Lets a node's suspect events run one at a time. A death makes suspects of all the turns that were
 * slow at that moment, and if they ran together again, a second death would condemn them all.
 *
 * <p>Most suspects are innocent, so none waits for long at first. Trials that then overlap prove
 * nothing. If the heap runs out during those, they do wait for each other at the next owner.
 *
 * <p>Nor does a trial prove anything beside another turn that is <em>greedy</em>, which is to say
 * that it has allocated much of the heap, unless the trial is greedy too.
 *
 * <p>It holds at most one trial for each object in memory. For the loop only.
 */
final class Trials {
  /** How long a trial waits to run alone, unless it {@linkplain Supervisor#mustRunAlone must}. */
  static final long WAIT_NANOS_MAX = TimeUnit.SECONDS.toNanos(3);

  /** A suspect that merely blocks holds up those that must run alone for no longer than this. */
  private static final long RUN_NANOS_MAX = TimeUnit.SECONDS.toNanos(10);

  private final ArrayDeque<Trial> waiting = new ArrayDeque<>();
  private final Set<Supervisor> running = new LinkedHashSet<>();
  private final Set<Supervisor> greedy = new LinkedHashSet<>();
  private final List<Pause> pauses = new ArrayList<>();
  private long lastStartNanos;

  /** A greedy turn, which waits until the logs of these objects say that it is. */
  private record Pause(List<Supervisor> concerned, Runnable proceed, long sinceNanos) {
    boolean isOver(long nowNanos) {
      return concerned.stream().noneMatch(Supervisor::isAccusedUnsaved)
          || nowNanos - sinceNanos >= TurnTask.GREEDY_WAIT_NANOS_MAX;
    }
  }

  private record Trial(Supervisor object, long askedAtNanos) {}

  void add(Supervisor object, long nowNanos) {
    waiting.add(new Trial(object, nowNanos));
    advance(nowNanos);
  }

  /** Takes in that an accused turn is greedy, and has it proceed once that is committed. */
  void onGreedy(Supervisor object, Runnable proceed, long nowNanos) {
    greedy.add(object);
    var concerned = new ArrayList<>(List.of(object));
    // Only one that is by itself can be accused as alone.
    if (running.size() == 1) {
      Supervisor trial = running.iterator().next();
      trial.accuseAgain(greedy.contains(trial) ? Company.ALONE : Company.OTHER_TRIALS);
      concerned.add(trial);
    }
    pauses.add(new Pause(concerned, proceed, nowNanos));
    endPauses(nowNanos);
  }

  /** The object's accused turn has ended, or its trial will never begin. */
  void remove(Supervisor object) {
    waiting.removeIf(it -> it.object == object);
    running.remove(object);
    greedy.remove(object);
  }

  /** Starts the trials whose time has come. */
  void advance(long nowNanos) {
    endPauses(nowNanos);
    if (waiting.isEmpty()) {
      return;
    }
    if (running.isEmpty() || nowNanos - lastStartNanos >= RUN_NANOS_MAX) {
      running.forEach(it -> it.accuseAgain(Company.OUTLASTED));
      start(waiting.remove().object, nowNanos);
    }
    for (int left = waiting.size(); left > 0; left--) {
      Trial next = waiting.remove();
      if (nowNanos - next.askedAtNanos >= WAIT_NANOS_MAX && !next.object.mustRunAlone()) {
        start(next.object, nowNanos);
      } else {
        waiting.add(next);
      }
    }
  }

  private void endPauses(long nowNanos) {
    for (Iterator<Pause> each = pauses.iterator(); each.hasNext(); ) {
      Pause pause = each.next();
      if (pause.isOver(nowNanos)) {
        each.remove();
        pause.proceed.run();
      }
    }
  }

  private void start(Supervisor object, long nowNanos) {
    // Only one that is by itself can still be accused as alone.
    if (running.size() == 1) {
      running.iterator().next().accuseAgain(Company.OTHER_TRIALS);
    }
    Company company = running.isEmpty() && greedy.isEmpty() ? Company.ALONE : Company.OTHER_TRIALS;
    running.add(object);
    lastStartNanos = nowNanos;
    object.accuse(company, nowNanos);
  }
}
