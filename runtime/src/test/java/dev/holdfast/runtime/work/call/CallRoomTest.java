package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Timers;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A timed call takes all of its node's memory for calls, and a write comes after it. */
class CallRoomTest {
  private static final int BUDGET_BYTES = 4096;

  private final List<Rig.Call> sent = new ArrayList<>();
  private final Rig rig =
      new Rig(
          Limits.DEFAULTS.withMemory(
              Limits.DEFAULTS.nodeWaitingBytes(),
              Limits.DEFAULTS.nodeCacheBytes(),
              BUDGET_BYTES,
              Limits.DEFAULTS.nodeViewBytes()),
          Rig.SERVICE);
  private Timers expiry;
  private Calls<String> charges;
  private int holds;

  @BeforeEach
  void givenAnAnsweredCallThatTookAllTheMemory() {
    rig.declarations =
        self -> {
          expiry = self.timers("expiry", _ -> {});
          charges = self.calls("charges", "service", String.class, String.class, (_, _) -> {});
        };
    rig.service = sent::add;
    assertThat(isGrantedAtOnce()).isTrue();
    sent.getFirst().answer(200, "ok");
    rig.settle();
  }

  @Test
  void aWriteDoesNotWaitForMemoryThatIsFree() {
    assertThat(isGrantedAtOnce()).isTrue();

    rig.passMillis(50);
    assertThat(sent).hasSize(2);
  }

  @Test
  void oneWaitsWhileTheNextCallHasItAll() {
    assertThat(isGrantedAtOnce()).isTrue();
    rig.passMillis(50);

    assertThat(isGrantedAtOnce()).isFalse();
  }

  private boolean isGrantedAtOnce() {
    return rig.isServedAtOnce(rig.turn("x", _ -> hold()));
  }

  private void hold() {
    var charge = charges.start("/", "c".repeat(BUDGET_BYTES));
    expiry.set("" + holds++, Duration.ofSeconds(10), List.of(charge));
  }
}
