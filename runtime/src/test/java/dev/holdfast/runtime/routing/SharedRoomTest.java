package dev.holdfast.runtime.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Rig.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** On the way to an owner and back, room is shared by object, and every wait has one deadline. */
class SharedRoomTest {
  private static final String PAGE = "x".repeat(1_300_000);

  private final Rig rig =
      new Rig(Limits.DEFAULTS.withMemory(4 << 20, 64 << 20, 64 << 20, 0), Rig.SERVICE);

  @Test
  void aLinkThatOneObjectsAnswersHaveFilledRefusesNoOtherObject() {
    rig.a.hasFullLinks = true;
    assertThat(rig.outsider.send(rig.get("big", _ -> PAGE)).status).isEqualTo(200);

    assertThat(rig.outsider.send(rig.get("big", _ -> PAGE)).body).contains("link_full");
    assertThat(IntStream.range(0, 100).mapToObj(_ -> rig.outsider.send(increment("quiet"))))
        .allMatch(it -> it.status == 200);

    rig.a.hasFullLinks = false;
    assertThat(rig.outsider.send(rig.get("big", _ -> PAGE)).status).isEqualTo(200);
  }

  @Test
  void aLinkThatStaysFullIsSoonGivenNothingMore() {
    rig.a.hasFullLinks = true;

    long answered =
        IntStream.range(0, 100)
            .filter(n -> rig.outsider.send(rig.get("big" + n, _ -> PAGE)).status == 200)
            .count();

    assertThat(answered).isLessThan(16);
  }

  @Test
  void aCrowdThatWaitsInItsLineLeavesRoomForTheShardsOtherObjects() {
    giveALineTo("busy");
    ObjectRequest crowd = increment("busy");
    Answer last = rig.outsider.submit(crowd);
    while (last.status == 0) {
      last = rig.outsider.submit(crowd);
    }
    assertThat(last.body).contains("node_full");

    assertThat(rig.outsider.submit(increment("quiet")).status).as("it waits").isZero();
  }

  @Test
  void aRequestThatALineHasKeptIsGivenUpInTimeBehindNewerOnes() {
    giveALineTo("busy");
    rig.outsider.shards.forwarder().onLoss(rig.a.self.node());
    List<Answer> answers = new ArrayList<>();

    for (int tenth = 0; tenth < 250; tenth++) {
      answers.add(rig.outsider.send(increment("busy")));
      if (tenth % 30 == 0) {
        rig.outsider.send(increment("other"));
      }
      rig.passMillis(100);
      if (tenth >= 105) {
        assertThat(answers.get(tenth - 105).status).as("after 10.5 s").isEqualTo(503);
      }
    }
  }

  /** Its owner falls silent for good. */
  private void giveALineTo(String id) {
    rig.intercept = frame -> frame.from() == rig.outsider;
    IntStream.range(0, 20).forEach(_ -> rig.outsider.send(increment(id)));
    rig.passMillis(300);
  }

  private ObjectRequest increment(String id) {
    return rig.post(id, thing -> thing.count.next());
  }
}
