package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that takes over two shards sends the calls of both to one service. */
class SharedServiceTest {
  private Rig rig;
  private String show;

  @Test
  void anInheritedCallDoesNotWaitBehindAnotherShardsBacklog() {
    inheritABacklogAndThenACharge(Rig.SERVICE.withRatePerSecond(100));
    rig.service = call -> call.answer(200, "approved");
    rig.passMillis(1000);

    assertThat(rig.diary(show)).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aTimerWaitsForAnAttemptThatIsInAnotherShardsCrowd() {
    inheritABacklogAndThenACharge(Rig.SERVICE.withConcurrency(4000));
    for (int answered = 1; !rig.calls.isEmpty(); answered++) {
      rig.calls.removeFirst().answer(200, "approved");
      rig.passMillis(answered % 10 == 0 ? 10 : 0);
    }
    rig.passMillis(20);

    assertThat(rig.diary(show)).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aTimerWaitsForAnInheritedCallThatHasBeenRefusedSinceItsTime() {
    inheritABacklogAndThenACharge(Rig.SERVICE.withConcurrency(4000));
    for (int millis = 0; millis < 950; millis += 10) {
      List<Rig.Call> charges =
          rig.calls.stream().filter(it -> it.request().equals("charge")).toList();
      rig.calls.removeAll(charges);
      charges.forEach(call -> call.answer(503, "no"));
      rig.calls.removeFirst().answer(200, "approved");
      rig.passMillis(10);
    }

    assertThat(rig.diary(show)).isEmpty();
  }

  @Test
  void aNewCallDoesNotWaitForAnotherShardsNewCallsThatFail() {
    rig = Rig.withSecondShard(Rig.SERVICE.withConcurrency(80));
    show = objectIn(1);
    rig.service = call -> call.answer(call.request().equals("charge") ? 200 : 500, "approved");
    rig.turn(objectIn(0), it -> IntStream.range(0, 3000).forEach(i -> it.calls.post("/", "" + i)));
    rig.turn(show, thing -> thing.calls.post("/", "charge"));
    rig.passMillis(200);

    assertThat(rig.diary(show)).containsExactly("charge=approved");
  }

  private void inheritABacklogAndThenACharge(Destination service) {
    rig = Rig.withSecondShard(service);
    show = objectIn(1);
    rig.turn(objectIn(0), it -> IntStream.range(0, 2000).forEach(i -> it.calls.post("/", "" + i)));
    rig.turn(
        show,
        thing -> {
          thing.calls.post("/", "charge");
          thing.timers.set("expiry", Duration.ofSeconds(1));
        });
    rig.calls.clear();
    rig.wallOffsetMillis += 5000;
    rig.takeOver(rig.b);
    rig.takeOverSecondShard(rig.b);
  }

  private String objectIn(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "x" + i)
        .filter(id -> rig.shardOf(id) == shard)
        .findFirst()
        .orElseThrow();
  }
}
