package dev.holdfast.runtime.forward;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.forward.Outcome.Refused;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final ObjectAddress HOT = new ObjectAddress("show", "hot");
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final Outcome ANSWER = new Outcome.Answered(new Response(200, new byte[0]));

  private final List<Invocation> sent = new ArrayList<>();
  private final Throttle throttle = new Throttle(1 << 20, sent::add);
  private long now;
  private int refusedHere;

  @Test
  void anOwnerIsOfferedSomewhatMoreThanItTakes() {
    play(50, 300, 100);

    assertThat(play(1, 300, 100)).isBetween(140, 170);
    assertThat(throttle.waitingCount()).as("three times the capacity is refused at once").isZero();
  }

  @Test
  void anotherObjectIsNotHeldBack() {
    play(50, 300, 0);

    offer(HOT, "POST");
    offer(new ObjectAddress("show", "quiet"), "POST");

    assertThat(sent).extracting(it -> it.object.id()).containsExactly("quiet");
  }

  @Test
  void anObjectThatRefusedEverythingIsGivenAllOnceItHasRoom() {
    play(50, 300, 0);

    play(60, 100, 250);
    assertThat(play(1, 100, 250)).isEqualTo(100);
    play(100, 100, 250);
    assertThat(play(1, 3000, 3000)).isEqualTo(3000);
  }

  @Test
  void clientsThatComeStraightBackGetFewRefusalsForEachAnswer() {
    int clients = 1000;
    for (int tick = 0; tick < 100; tick++) {
      refusedHere = 0;
      play(1, clients - throttle.waitingCount(), 100);
    }

    assertThat(refusedHere).isBetween(100, 200);
  }

  @Test
  void nobodyWaitsHereForLongThoughTheOwnerAnswersNothing() {
    play(1, 1000, 0);
    play(1, 2000, 0);
    assertThat(throttle.waitingCount()).isGreaterThan(1000);

    play(25, 0, 0);

    assertThat(throttle.waitingCount()).isZero();
    assertThat(throttle.waitingBytes()).isZero();
  }

  @Test
  void aFullOutboxHoldsBackWritesOnly() {
    offer(HOT, "POST");
    throttle.onOutcome(sent.removeFirst(), new Refused(Refusal.OUTBOX_FULL));

    offer(HOT, "POST");
    offer(HOT, "GET");

    assertThat(sent).singleElement().matches(it -> !it.mayWrite);
  }

  /** Returns how many requests reached the owner in the last of so many ticks. */
  private int play(int ticks, int offered, int capacity) {
    int reached = 0;
    for (int tick = 0; tick < ticks; tick++) {
      now += TICK_NANOS;
      throttle.tick(now);
      for (int i = 0; i < offered; i++) {
        offer(HOT, "POST");
      }
      throttle.drain();
      reached = sent.size();
      for (int i = 0; i < reached; i++) {
        throttle.onOutcome(
            sent.get(i), i < capacity ? ANSWER : new Refused(Refusal.OBJECT_OVERLOADED));
      }
      sent.clear();
    }
    return reached;
  }

  private void offer(ObjectAddress object, String method) {
    var request = new ObjectRequest(object, method, "/", new byte[0], "key", false);
    throttle.offer(new Invocation(new Errand.Request(request), _ -> refusedHere++));
  }
}
