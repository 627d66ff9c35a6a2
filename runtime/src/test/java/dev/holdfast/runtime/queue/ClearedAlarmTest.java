package dev.holdfast.runtime.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClearedAlarmTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void setAndCancelATimer() {
    rig.turn("x", x -> x.timers.set("first", Duration.ofSeconds(1)));
    rig.turn("x", x -> x.timers.cancel("first"));
  }

  @Test
  void anObjectIsNotWokenAtTheTimeOfItsLastTimerOnceThatIsCancelled() {
    var tasks = new ArrayList<Runnable>();
    rig.delaysWork = tasks::add;
    rig.passMillis(2_000);

    assertThat(tasks).isEmpty();
  }

  @Test
  void aLaterTimerStillFires() {
    rig.turn("x", x -> x.timers.set("second", Duration.ofSeconds(2)));
    var lines = new ArrayList<String>();
    rig.onLine = lines::add;
    rig.passMillis(2_100);

    assertThat(lines).singleElement().asString().contains("second");
  }
}
