package dev.holdfast.runtime.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Call;
import dev.holdfast.api.Cancellation;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Random calls and messages, through undone turns, a store that lags, and takeovers. */
class OutboxModelTest {
  private record Made(String request, Call handle) {}

  private record Cancelled(String request, Cancellation outcome) {}

  /** What committed turns have done, or what one turn has. */
  private record Deeds(List<Made> calls, List<Cancelled> cancelled, List<String> notes) {
    Deeds() {
      this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }
  }

  private final Deeds committed = new Deeds();
  private final Set<String> attempted = new HashSet<>();
  private final Set<String> thrownAt = new HashSet<>();
  private Random random;
  private Rig rig;
  private int names;

  @RepeatedTest(40)
  void eachIsHandledOnceUnlessItWasUndoneOrCancelled(RepetitionInfo repetition) {
    random = new Random(repetition.getCurrentRepetition());
    Limits limits = random.nextBoolean() ? Limits.DEFAULTS : Rig.TINY_WINDOWS;
    rig = new Rig(limits, Rig.SERVICE.withConcurrency(random.nextBoolean() ? 3 : 100));
    rig.service =
        call -> {
          attempted.add(call.request());
          rig.calls.add(call);
        };
    rig.onLine =
        line -> {
          if (random.nextInt(20) == 0 && thrownAt.add(line)) {
            throw new IllegalStateException("undone on purpose");
          }
        };

    for (int step = 0; step < 600; step++) {
      step();
    }
    rig.service =
        call -> {
          attempted.add(call.request());
          call.answer(200, "ok");
        };
    rig.calls.forEach(call -> call.answer(200, "ok"));
    rig.passMillis(20_000);
    rig.log.applies = true;
    rig.passMillis(60_000);

    var answers = new ArrayList<>(committed.calls.stream().map(it -> it.request + "=ok").toList());
    for (Cancelled it : committed.cancelled) {
      if (it.outcome != Cancellation.TOO_LATE) {
        assertThat(answers.remove(it.request + "=ok")).as("%s ended once", it).isTrue();
      }
      if (it.outcome == Cancellation.NO_EFFECT) {
        assertThat(attempted).doesNotContain(it.request);
      }
    }
    assertThat(rig.diary("x")).containsExactlyInAnyOrderElementsOf(answers);
    assertThat(rig.diary("y")).isEqualTo(committed.notes);
    assertThat(attempted).isSubsetOf(committed.calls.stream().map(Made::request).toList());
    assertThat(rig.store.countWork()).isZero();
  }

  private void step() {
    int choice = random.nextInt(200);
    if (choice < 90) {
      turn();
    } else if (choice < 160 && !rig.calls.isEmpty()) {
      int status = random.nextInt(8) == 0 ? 500 : 200;
      rig.calls.remove(random.nextInt(rig.calls.size())).answer(status, "ok");
      rig.settle();
    } else if (choice < 190) {
      rig.passMillis(random.nextInt(10) == 0 ? 1200 : 20);
    } else if (choice < 199) {
      rig.log.applies = !rig.log.applies;
    } else {
      rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
    }
  }

  private void turn() {
    var deeds = new Deeds();
    boolean throwsAtEnd = random.nextInt(6) == 0;
    Rig.Answer answer =
        rig.turn(
            "x",
            thing -> {
              for (int left = 1 + random.nextInt(3); left > 0; left--) {
                act(thing, deeds);
              }
              if (throwsAtEnd) {
                throw new IllegalStateException("undone on purpose");
              }
            });
    assertThat(answer.status).isEqualTo(throwsAtEnd ? 500 : 200);
    if (!throwsAtEnd) {
      committed.calls.addAll(deeds.calls);
      committed.cancelled.addAll(deeds.cancelled);
      committed.notes.addAll(deeds.notes);
    }
  }

  private void act(Thing thing, Deeds deeds) {
    String name = "n" + names++;
    int choice = random.nextInt(8);
    List<Made> calls = deeds.calls.isEmpty() ? committed.calls : deeds.calls;
    if (choice < 2) {
      thing.notes.send("y", name);
      deeds.notes.add(name);
    } else if (choice == 2 && !calls.isEmpty()) {
      Made call = calls.get(calls.size() - 1 - random.nextInt(Math.min(20, calls.size())));
      deeds.cancelled.add(new Cancelled(call.request, thing.self.cancel(call.handle)));
    } else {
      deeds.calls.add(new Made(name, thing.calls.start("/", name)));
    }
  }
}
