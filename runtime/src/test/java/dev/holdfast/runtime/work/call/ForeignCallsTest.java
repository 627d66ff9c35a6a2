package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The shard goes to a node whose jar lacks the destination of a call that is under way. */
class ForeignCallsTest {
  private final Rig rig = new Rig();
  private final List<String> handled = new ArrayList<>();

  @BeforeEach
  void call() {
    rig.onLine = handled::add;
    rig.turn("x", x -> x.calls.post("/", "charge"));
    rig.turn("x", x -> x.timers.set("expiry", Duration.ofSeconds(1)));
  }

  @Test
  void onlyTheCallersTimersWaitAndAnOperatorSeesWhy() {
    rig.turn("y", y -> y.timers.set("neighbour", Duration.ofSeconds(1)));
    rig.restartWithoutDestination(_ -> {});

    rig.passMillis(120_000);

    assertThat(handled).containsExactly("neighbour");
    assertThat(rig.b.shards.stopped())
        .extracting(StoppedObject::object)
        .containsExactly(new ObjectAddress("thing", "x"));
  }

  @Test
  void anAnswerThatIsPassedOnIsAwaitedByTheJarThatHasTheDestination() {
    rig.restartWithoutDestination(_ -> {});
    rig.calls.getLast().answer(200, "approved");
    rig.passMillis(5000);

    rig.takeOver(rig.a);
    rig.passMillis(30_000);
    rig.calls.getLast().answer(200, "approved");
    rig.passMillis(2100);

    assertThat(handled).containsExactly("charge=approved", "expiry");
  }

  @Test
  void andSoIsOneThatNoNodeHasSeenSinceNobodyCouldAskForIt() {
    rig.restartWithoutDestination(_ -> {});
    rig.passMillis(5000);

    rig.takeOver(rig.a);
    rig.passMillis(4000);
    rig.calls.getLast().answer(200, "approved");
    rig.passMillis(2100);

    assertThat(handled).containsExactly("charge=approved", "expiry");
  }

  @Test
  void alsoByATimerThatASuspensionHasParked() {
    rig.restartWithoutDestination(_ -> {});
    rig.engine().objects().quarantine().suspend(new ObjectAddress("thing", "x"));
    rig.passMillis(5000);
    rig.takeOver(rig.a);
    rig.passMillis(4000);
    assertThat(rig.parked()).hasSize(1);

    rig.retry("x");
    rig.passMillis(4000);
    rig.calls.getLast().answer(200, "approved");
    rig.passMillis(2100);

    assertThat(handled).containsExactly("charge=approved", "expiry");
  }

  @Test
  void nothingWaitsForADestinationThatIsRetired() {
    rig.restartWithoutDestination(app -> app.retired("service"));

    rig.passMillis(1100);

    assertThat(handled).containsExactly("expiry");
  }
}
