package dev.holdfast.runtime.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Timers;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deploy gives up a turn that hangs, while its object has calls and their time-outs open. */
class HungAtADeployTest {
  private static final int HOLDS = 200;

  private final Rig rig = new Rig();
  private final List<String> paid = new ArrayList<>();
  private final List<String> expired = new ArrayList<>();
  private Timers expiry;
  private Calls<String> charges;
  private int runs;

  @BeforeEach
  void givenHoldsWhoseChargesAreUnderWay() {
    rig.declarations =
        self -> {
          expiry = self.timers("expiry", expired::add);
          charges = self.calls("charges", "service", String.class, String.class, this::pay);
        };
    for (String hold : holds()) {
      rig.turn(
          "x", _ -> expiry.set(hold, Duration.ofSeconds(5), List.of(charges.start("/", hold))));
    }
    assertThat(rig.calls).hasSize(HOLDS);
  }

  @ParameterizedTest(name = "approved before the switch: {0}")
  @ValueSource(booleans = {true, false})
  void noHoldExpiresThatWasApprovedInTime(boolean isBefore) {
    List<Rig.Call> first = List.copyOf(rig.calls);
    rig.calls.clear();
    Runnable approve = () -> first.forEach(call -> call.answer(200, "ok"));

    hangThroughADeploy(isBefore ? approve : () -> {});
    if (!isBefore) {
      approve.run();
    }
    rig.passMillis(8_000);
    rig.service = call -> call.answer(200, "ok");
    rig.calls.forEach(rig.service);
    rig.passMillis(20_000);

    assertThat(expired).isEmpty();
    assertThat(paid).containsExactlyInAnyOrderElementsOf(holds());
  }

  @Test
  void holdsWhoseChargesGetNoAnswerExpireOnTime() {
    hangThroughADeploy(() -> {});
    rig.passMillis(2_800);
    assertThat(expired).isEmpty();

    rig.passMillis(200);
    assertThat(expired).containsExactlyInAnyOrderElementsOf(holds());
  }

  @Test
  void requestsBehindItRunOnceAndInOrder() {
    var behind = new ArrayList<Rig.Answer>();

    hangThroughADeploy(() -> {
      for (int i = 0; i < 3; i++) {
        behind.add(rig.a.submit(rig.post("x", x -> x.count.next())));
      }
    });

    assertThat(behind).extracting(it -> it.body).containsExactly("2", "3", "4");
  }

  private void hangThroughADeploy(Runnable meanwhile) {
    int[] runsWhileItHung = {0};
    var request =
        rig.post(
            "x",
            x -> {
              if (++runs == 1) {
                meanwhile.run();
                rig.passMillis(2_000);
                rig.deploy("mended");
                rig.passMillis(100);
                runsWhileItHung[0] = runs;
              }
              return x.count.next();
            });
    assertThat(rig.a.send(request).body).isEqualTo("1");
    assertThat(runsWhileItHung[0]).isEqualTo(2);
  }

  private void pay(String hold, String verdict) {
    expiry.cancel(hold);
    paid.add(hold);
  }

  private static List<String> holds() {
    return IntStream.range(0, HOLDS).mapToObj(it -> "h" + it).toList();
  }
}
