package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Timers;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** A sale of 100 holds a second, which last ten seconds, and whose service then fails. */
class ChokedServiceTest {
  private static final int SLOTS = 64;
  private static final int STEP_MILLIS = 10;

  private final List<Sent> sent = new ArrayList<>();
  private Rig rig;
  private Timers expiry;
  private Calls<String> charges;
  private Health health = Health.WELL;
  private int holds;

  private enum Health {
    WELL,
    HANGING,
    REFUSING
  }

  private record Sent(long endsAtMillis, Runnable end) {}

  private void givenASale(int slots) {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(slots));
    rig.declarations =
        self -> {
          expiry = self.timers("expiry", _ -> {});
          charges =
              self.calls(
                  "charges",
                  "service",
                  String.class,
                  String.class,
                  (hold, _) -> expiry.cancel(hold));
        };
    rig.service = call -> sent.add(serve(call));
    assertThat(sell(3)).isEqualTo(300);
  }

  @Test
  void aServiceThatStaysSilentIsDownAndHoldsUpNoWrite() {
    givenASale(SLOTS);
    health = Health.HANGING;
    sell(3);

    assertThat(sell(38)).isEqualTo(3800);
  }

  @Test
  void oneThatRefusesIsDownAtOnce() {
    givenASale(SLOTS);
    health = Health.REFUSING;

    assertThat(sell(20)).isEqualTo(2000);
  }

  @Test
  void withSlotsToSpareItTakesOnEveryCallThoughNoneIsAnswered() {
    givenASale(4096);
    health = Health.HANGING;
    sell(2);

    assertThat(sell(7)).as("the known bug still shows").isEqualTo(700);
    Assumptions.abort(
        "known bug: journal/bugs/a-choked-provider-gets-holds-that-it-cannot-charge.md");
  }

  /** Returns how many holds were granted. */
  private int sell(int seconds) {
    int before = holds;
    for (int step = 0; step < seconds * 1000 / STEP_MILLIS; step++) {
      List<Sent> due = sent.stream().filter(it -> it.endsAtMillis <= rig.wallMillis()).toList();
      sent.removeAll(due);
      due.forEach(it -> it.end.run());
      rig.settle();
      rig.isServedAtOnce(rig.turn("x", _ -> hold()));
      rig.passMillis(STEP_MILLIS);
    }
    return holds - before;
  }

  private void hold() {
    String hold = "" + holds++;
    expiry.set(hold, Duration.ofSeconds(10), List.of(charges.start("/", hold)));
  }

  private Sent serve(Rig.Call call) {
    long nowMillis = rig.wallMillis();
    return switch (health) {
      case WELL -> new Sent(nowMillis + 200, () -> call.answer(200, "ok"));
      case REFUSING -> new Sent(nowMillis, () -> call.answer(503, "down"));
      case HANGING ->
          new Sent(
              nowMillis + 10_000, () -> call.done().accept(new Failed(Failure.SILENT, "late")));
    };
  }
}
