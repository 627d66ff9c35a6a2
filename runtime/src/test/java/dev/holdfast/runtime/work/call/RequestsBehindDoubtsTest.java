package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What one connection gets from an object whose timers, ten a second, wait for a call in doubt. */
class RequestsBehindDoubtsTest {
  private static final int STEP_MILLIS = 10;
  private static final int MEASURED_MILLIS = 5000;
  private static final int UNHINDERED = MEASURED_MILLIS / STEP_MILLIS;

  private final Rig rig = new Rig();

  @Test
  void anInheritedCallThatHangsLeavesAConnectionItsRate() {
    takeOverWithACall();

    assertThat(answersToOneConnection()).isEqualTo(UNHINDERED);
  }

  @Test
  void noneWaitsOnceTheCallIsAnswered() {
    takeOverWithACall();
    rig.calls.removeLast().answer(200, "approved");

    assertThat(answersToOneConnection()).isEqualTo(UNHINDERED);
  }

  @Test
  void norTenSecondsAfterTheTakeover() {
    takeOverWithACall();
    rig.passMillis(8100);

    assertThat(answersToOneConnection()).isEqualTo(UNHINDERED);
  }

  private void takeOverWithACall() {
    rig.turn(
        "x",
        thing -> {
          thing.calls.post("/", "charge");
          for (int i = 10; i < 200; i++) {
            thing.timers.set("expiry" + i, Duration.ofMillis(100L * i));
          }
        });
    rig.calls.clear();
    rig.takeOver(rig.b);
    rig.passMillis(2000);
  }

  /** Sends each request when the one before it has been answered. */
  private int answersToOneConnection() {
    int answers = 0;
    for (int millis = 0; millis < MEASURED_MILLIS; answers++) {
      Rig.Answer read = rig.b.send(rig.get("x", thing -> thing.count.get()));
      int waitMillis = 0;
      do {
        rig.passMillis(STEP_MILLIS);
        waitMillis += STEP_MILLIS;
      } while (read.status == 0 && waitMillis < MEASURED_MILLIS);
      assertThat(read.status).isEqualTo(200);
      millis += waitMillis;
    }
    return answers;
  }
}
