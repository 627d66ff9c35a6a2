package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.runtime.object.containment.Quarantine;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A1 to A3 under random deaths, hand-overs, stalls, suspensions, evictions and backlogs, at a
 * service that answers in the end, though it may refuse some calls or leave them hanging until
 * then. No timer may pass an answer that was given in time, no request may find a timer a second
 * late unless its own call may be in doubt, and nothing may wait for ever.
 */
class TimeOutStormTest {
  private static final List<String> SHOWS = List.of("p", "q", "r");
  private static final long IN_GOOD_TIME_MILLIS = 500;
  private static final int LATENCY_MILLIS_MAX = 300;
  private static final String FILLER = "filler";

  private final Map<String, Hold> holds = new LinkedHashMap<>();
  private final Map<String, Long> answeredAtMillis = new HashMap<>();
  private final Map<Rig.Answer, List<String>> unconfirmed = new LinkedHashMap<>();
  private final Map<String, Long> confirmedAtMillis = new HashMap<>();
  private final Map<String, Long> savedAtMillis = new HashMap<>();
  private final Set<String> unsavedLines = new HashSet<>();
  private final Set<String> mayBeInDoubt = new HashSet<>();
  private final Set<String> seenLate = new HashSet<>();
  private final List<Delayed> answers = new ArrayList<>();
  private final List<Delayed> work = new ArrayList<>();
  private final Map<String, Calls<String>> ownKindOf = new HashMap<>();
  private boolean fillersHaveAKind;
  private Rig rig;
  private Random random;
  private long slowWorkUntilMillis;
  private boolean hasOutages;
  private long outageUntilMillis;
  private int made;
  private int deaths;
  private Fillers fillers = Fillers.ANSWERED;

  /** What the service does, until the storm is over, with the calls that no timer goes with. */
  enum Fillers {
    ANSWERED,
    REFUSED,
    HANGING
  }

  private record Hold(String show, long dueMillis) {}

  private record Delayed(long untilMillis, Runnable task) {}

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("holdfast.storms", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void timersPassNoAnswerAndAreNeverSeenLate(int seed) {
    start(seed);
    for (int step = 0; step < 2500; step++) {
      act();
      tick();
    }
    heal();

    assertThat(seenLate).as("timers that a request found over a second late").isEmpty();
    for (String show : SHOWS) {
      audit(rig.diary(show));
    }
    assertThat(rig.parked()).isEmpty();
    assertThat(rig.owner().shards.stats().pendingCalls()).isZero();
    assertThat(rig.owner().shards.callsInDoubt()).isZero();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norWhileOtherCallsAreRefused(int seed) {
    fillers = Fillers.REFUSED;
    timersPassNoAnswerAndAreNeverSeenLate(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norWhileOtherCallsHang(int seed) {
    fillers = Fillers.HANGING;
    timersPassNoAnswerAndAreNeverSeenLate(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norWhileCallsOfAnotherKindFail(int seed) {
    fillers = seed % 2 == 0 ? Fillers.REFUSED : Fillers.HANGING;
    fillersHaveAKind = true;
    timersPassNoAnswerAndAreNeverSeenLate(seed);
  }

  /** In this storm a rewind takes a call out of the window, and a stall follows. */
  @Test
  void norOneToACallThatHasLeftTheWindow() {
    timersPassNoAnswerAndAreNeverSeenLate(713);
  }

  private void start(int seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    // With a cache of one byte, every idle object is evicted.
    int cacheBytes = pick(1, 256 << 20);
    hasOutages = seed % 3 == 0;
    rig =
        hasOutages
            ? new Rig(Rig.limits(24 << 20, cacheBytes), Rig.SERVICE.withConcurrency(10_000))
            : new Rig(
                Rig.limits(pick(16 << 10, 24 << 20), cacheBytes),
                Rig.SERVICE.withRatePerSecond(pick(60, 100_000)).withConcurrency(pick(16, 999)));
    rig.onLine = unsavedLines::add;
    if (fillersHaveAKind) {
      rig.declarations =
          self ->
              ownKindOf.put(
                  self.id(), self.calls(FILLER, "service", String.class, Void.class, (_, _) -> {}));
    }
    int latencyMillis = pick(20, LATENCY_MILLIS_MAX);
    rig.service =
        call -> {
          if (rig.wallMillis() < outageUntilMillis) {
            call.answer(503, "down");
            return;
          }
          if (fillers != Fillers.ANSWERED && call.request().equals(FILLER)) {
            long takesMillis = fillers == Fillers.HANGING ? Rig.SERVICE.timeout().toMillis() : 0;
            answers.add(new Delayed(rig.wallMillis() + takesMillis, () -> call.answer(503, "no")));
            return;
          }
          long atMillis = rig.wallMillis() + random.nextInt(latencyMillis);
          answeredAtMillis.merge(call.request(), atMillis, Math::min);
          int deathsBefore = deaths;
          answers.add(new Delayed(atMillis, () -> end(call, deaths > deathsBefore)));
        };
    rig.stallsWorker =
        task ->
            rig.wallMillis() < slowWorkUntilMillis
                && work.add(new Delayed(rig.wallMillis() + random.nextInt(150), task));
  }

  /** A rig's nodes outlive their deaths, so a lost answer must not pass for a failing service. */
  private void end(Rig.Call call, boolean lost) {
    if (lost) {
      assertThat(call.attempt().room().tryHold(100 << 20)).isFalse();
      call.done().accept(new CallTransport.Failed(CallTransport.Failure.BROKEN, "no room"));
    } else {
      call.answer(200, "ok");
    }
  }

  private void act() {
    String show = SHOWS.get(random.nextInt(SHOWS.size()));
    int roll = random.nextInt(1000);
    if (roll < 100) {
      var names = new ArrayList<String>();
      unconfirmed.put(rig.turn(show, thing -> names.add(hold(show, thing))), names);
    } else if (roll < 200) {
      long askedAtMillis = rig.wallMillis();
      rig.owner().send(rig.get(show, thing -> look(show, thing, askedAtMillis)));
    } else if (roll < 202) {
      int count = random.nextInt(800);
      rig.turn(pick(show, "other"), it -> IntStream.range(0, count).forEach(_ -> fill(it)));
    } else if (roll < 207) {
      takeOver();
    } else if (roll < 210) {
      int millis = random.nextInt(pick(1000, 15_000));
      if (millis >= 300) {
        mayBeInDoubt.addAll(holds.keySet());
      }
      rig.leap(Duration.ofMillis(millis));
    } else if (roll < 214) {
      slowWorkUntilMillis = rig.wallMillis() + random.nextInt(2000);
    } else if (roll < 230) {
      rig.log.syncs = roll > 216;
    } else if (roll < 245) {
      rig.log.room = roll > 232;
    } else if (roll < 275 && rig.engine() != null) {
      Quarantine quarantine = rig.engine().objects().quarantine();
      var address = new ObjectAddress("thing", show);
      if (roll < 251) {
        holds.keySet().stream()
            .filter(it -> holds.get(it).show.equals(show))
            .forEach(mayBeInDoubt::add);
      }
      if (roll < 250) {
        quarantine.suspend(address);
      } else if (roll < 251) {
        quarantine.suspendBriefly(address);
      } else {
        quarantine.resume(address);
      }
    } else if (roll < 280) {
      rig.heapShortages++;
    }
  }

  private String hold(String show, Thing thing) {
    String name = "h" + ++made;
    int millis = 1000 + random.nextInt(5000);
    thing.timers.set(name, Duration.ofMillis(millis), List.of(thing.calls.start("/", name)));
    thing.timers.set("plain " + name, Duration.ofMillis(millis));
    thing.items.put((long) made, name);
    holds.put(name, new Hold(show, rig.wallMillis() + millis));
    return name;
  }

  private void fill(Thing thing) {
    ownKindOf.getOrDefault(thing.self.id(), thing.calls).post("/", FILLER);
  }

  private String look(String show, Thing thing, long askedAtMillis) {
    var diary = new HashSet<>(thing.diary());
    for (var entry : thing.items.entries()) {
      String name = entry.getValue();
      // Until its turn has been saved, a timer has not been set.
      if (!diary.contains(name)
          && !isExcused(name, diary, askedAtMillis)
          && confirmedAtMillis.getOrDefault(name, Long.MAX_VALUE) < askedAtMillis
          && holds.get(name).dueMillis < askedAtMillis - 1000) {
        seenLate.add(show + "/" + name);
      }
    }
    return "seen";
  }

  /** A doubt needs a cause, and ends when the answer is saved. */
  private boolean isExcused(String name, Set<String> diary, long askedAtMillis) {
    String answer = name + "=ok";
    return mayBeInDoubt.contains(name)
        && (!diary.contains(answer)
            || unsavedLines.contains(answer)
            || savedAtMillis.get(answer) >= askedAtMillis - 1000);
  }

  private void takeOver() {
    if (random.nextBoolean()) {
      // The answers that are on their way die with the owner, and there is none for a while.
      deaths++;
      rig.log.fence();
      rig.wallOffsetMillis += random.nextInt(5000);
    }
    if (hasOutages && random.nextBoolean()) {
      outageUntilMillis = rig.wallMillis() + random.nextInt(3000);
    }
    mayBeInDoubt.addAll(holds.keySet());
    rig.takeOver(pick(rig.a, rig.b));
  }

  private void tick() {
    for (List<Delayed> queue : List.of(answers, work)) {
      List<Delayed> due = queue.stream().filter(it -> it.untilMillis <= rig.wallMillis()).toList();
      queue.removeIf(it -> it.untilMillis <= rig.wallMillis());
      due.forEach(it -> it.task.run());
    }
    rig.passMillis(10);
    if (rig.log.syncs) {
      unsavedLines.forEach(line -> savedAtMillis.put(line, rig.wallMillis()));
      unsavedLines.clear();
    }
    unconfirmed.forEach((answer, names) -> {
      if (answer.status == 200) {
        confirmedAtMillis.put(names.getLast(), rig.wallMillis());
      }
    });
    unconfirmed.keySet().removeIf(answer -> answer.status != 0);
  }

  private void heal() {
    fillers = Fillers.ANSWERED;
    slowWorkUntilMillis = 0;
    rig.log.syncs = true;
    rig.log.room = true;
    IntStream.range(0, 100).forEach(_ -> tick());
    SHOWS.forEach(rig::retry);
    // Requests that have been waiting may still make holds.
    for (int step = 0, idle = 0; step < 100_000 && idle < 1100; step++) {
      tick();
      idle = isBusy() ? 0 : idle + 1;
    }
  }

  private boolean isBusy() {
    return rig.owner().shards.stats().pendingCalls() > 0;
  }

  private void audit(List<String> diary) {
    for (String line : diary) {
      String name = line.replace("=ok", "");
      if (holds.containsKey(name)) {
        assertThat(diary).containsOnlyOnce(name, "plain " + name, name + "=ok");
        if (answeredAtMillis.get(name) < holds.get(name).dueMillis - IN_GOOD_TIME_MILLIS) {
          assertThat(diary.indexOf(name + "=ok"))
              .as("no timer of %s passes its answer", name)
              .isLessThan(diary.indexOf(name))
              .isLessThan(diary.indexOf("plain " + name));
        }
      }
    }
  }

  private <T> T pick(T one, T other) {
    return random.nextBoolean() ? one : other;
  }
}
