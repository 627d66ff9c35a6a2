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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sale of 100 holds a second, which last ten seconds, and whose service then hangs for 25 s. */
class HangingServiceTest {
  /** The hang ends 28 s into the sale. */
  private static final int FIRST_TO_OUTLAST_IT = 1900;

  private static final int FIRST_WITH_SEVEN_SECONDS_LEFT = 2500;

  private static final int STEP_MILLIS = 10;

  private final List<Sent> sent = new ArrayList<>();
  private final Set<String> attempted = new HashSet<>();
  private Rig rig;
  private Timers expiry;
  private Calls<String> charges;
  private boolean hangs;
  private int holds;
  private final List<Integer> expiredUnattempted = new ArrayList<>();

  private record Sent(long endsAtMillis, Runnable end) {}

  private void givenASale(int slots) {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(slots));
    rig.declarations =
        self -> {
          expiry = self.timers("expiry", this::expire);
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

  @ParameterizedTest
  @ValueSource(ints = {1024, 4096})
  void noHoldIsRefusedAndEachThatOutlastsTheHangByASecondIsAttempted(int slots) {
    sellThroughAHang(slots);

    assertThat(expiredUnattempted).allMatch(hold -> hold < FIRST_TO_OUTLAST_IT);
  }

  /** They are too few to save all of the holds that were open as it ended. */
  @Test
  void fewSlotsAreNotAllHangingWhenItIsOver() {
    sellThroughAHang(64);

    assertThat(expiredUnattempted).allMatch(hold -> hold < FIRST_WITH_SEVEN_SECONDS_LEFT);
  }

  @Test
  void withSlotsToSpareFewExpireUnattempted() {
    sellThroughAHang(4096);

    assertThat(expiredUnattempted.size()).isLessThan(200);
  }

  /** Expected to fail. */
  @ParameterizedTest
  @ValueSource(ints = {64, 1024})
  void andWithoutThemToo(int slots) {
    sellThroughAHang(slots);

    assertThat(expiredUnattempted.size()).as("the known bug is gone").isGreaterThanOrEqualTo(200);
    Assumptions.abort("known bug: journal/bugs/holds-expire-unattempted-in-a-hang.md");
  }

  private void sellThroughAHang(int slots) {
    givenASale(slots);
    hangs = true;
    sell(2);
    assertThat(sell(23)).as("granted once the service is seen to be down").isEqualTo(2300);
    hangs = false;
    sell(12);

    assertThat(sell(5)).as("granted afterwards").isEqualTo(500);
    sell(20);
    assertThat(attempted).as("charged in the end").hasSize(holds);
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

  private void expire(String hold) {
    if (!attempted.contains(hold)) {
      expiredUnattempted.add(Integer.valueOf(hold));
    }
  }

  private Sent serve(Rig.Call call) {
    attempted.add(call.request());
    long nowMillis = rig.wallMillis();
    var silence = new Failed(Failure.SILENT, "late");
    return hangs
        ? new Sent(nowMillis + 10_000, () -> call.done().accept(silence))
        : new Sent(nowMillis + 200, () -> call.answer(200, "ok"));
  }
}
