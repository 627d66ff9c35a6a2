package dev.holdfast.runtime.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.routing.Outcome.Miss;
import dev.holdfast.runtime.routing.Outcome.Refused;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** One node's lines, for an owner that gives no credits: it is old, short of memory, or silent. */
class LinesTest implements Lines.Way {
  private static final ObjectAddress HOT = new ObjectAddress("show", "hot");
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final Outcome ANSWER = new Outcome.Answered(new Response(200, new byte[0]));

  private final Lines lines = new Lines(Limits.DEFAULTS, this, 0);
  private final List<PendingInvocation> sent = new ArrayList<>();
  private final List<Outcome> endedHere = new ArrayList<>();
  private int waiting;
  private int underWay;
  private long now;

  @Test
  void anOwnerIsOfferedALittleMoreThanItTakesAndTheRestAreRefusedAfterASecond() {
    play(250, 250, 100);

    assertThat(play(1, 250, 100)).isBetween(105, 130);
    assertThat(waiting).as("a second's arrivals").isLessThanOrEqualTo(100 * 250);
    assertThat(endedHere).containsOnly(new Refused(Refusal.THROTTLED));
  }

  @Test
  void anOwnerIsOfferedAtMostAFifthMoreThanItTakesOfATenfoldCrowd() {
    play(50, 3000, 300);

    assertThat(play(1, 3000, 300)).isBetween(301, 360);
  }

  @Test
  void anObjectThatRefusedEverythingIsGivenAllThatItTakesWithinTenTicks() {
    play(50, 3000, 0);

    assertThat(play(10, 300, 300)).isBetween(300, 360);
  }

  @Test
  void anObjectThatRefusedEverythingIsGivenJustWhatComesOnceItsLineIsGone() {
    play(50, 3000, 0);
    play(10, 300, 300);
    play(150, 300, 3000);

    assertThat(play(100, 3000, 3000)).isEqualTo(3000);
  }

  @Test
  void anObjectThatRefusedEverythingIsGivenAllOnceItHasRoom() {
    play(50, 300, 0);
    play(150, 100, 250);
    assertThat(play(1, 100, 250)).isEqualTo(100);

    play(100, 100, 250);
    assertThat(lines.isIdle()).isTrue();
    assertThat(play(1, 3000, 3000)).isEqualTo(3000);
  }

  @Test
  void anotherObjectIsNotHeldBack() {
    play(50, 3000, 0);
    offer(HOT);
    offer(new ObjectAddress("show", "quiet"));

    assertThat(sent).extracting(it -> it.object.id()).containsExactly("quiet");
  }

  @Test
  void aStrayRefusalHoldsNobodyBack() {
    play(1, 10, 9);

    assertThat(play(1, 10, 10)).isEqualTo(10);
  }

  @Test
  void clientsThatComeStraightBackGetFewRefusalsForEachAnswer() {
    for (int tick = 0; tick < 300; tick++) {
      play(1, 1000 - waiting, 100);
    }

    assertThat(play(1, 1000 - waiting, 100) - 100).isLessThan(20);
    assertThat(endedHere).isEmpty();
  }

  @Test
  void nobodyWaitsOverASecondForAnOwnerThatRefusesEverything() {
    play(2, 2000, 0);
    play(100, 0, 0);

    assertThat(waiting).isZero();
  }

  @Test
  void anOwnerThatSaysNothingIsSentAFewASecondAndNobodyIsRefusedForIt() {
    lines.onLate(HOT, 0, now);
    for (int tick = 0; tick < 1100; tick++) {
      pass(100);
    }

    assertThat(sent).hasSizeBetween(40, 50);
    assertThat(endedHere).isNotEmpty().containsOnly(Miss.UNKNOWN);
  }

  @Test
  void nobodyIsPassedByOneWhoCameLater() {
    play(150, 3000, 300);
    pass(3000);

    assertThat(sent).isSortedAccordingTo(Comparator.comparingLong(it -> it.startedAtNanos));
    assertThat(now - sent.getLast().startedAtNanos).isGreaterThanOrEqualTo(99 * TICK_NANOS);
  }

  @Test
  void oneWhoseClientHasGoneNeverReachesTheOwner() {
    lines.onLate(HOT, 16, now);
    offer(HOT).cancelled = true;
    pass(0);

    assertThat(endedHere).containsExactly(new Refused(Refusal.CANCELLED));
    assertThat(sent).isEmpty();
  }

  @Test
  void aNewOwnerIsSentAllThatWaitedForTheLastButOnlyAsItAnswers() {
    lines.onLate(HOT, 4, now);
    pass(500);
    lines.onNewOwner(now, now);

    assertThat(play(1, 0, 500)).isEqualTo(12);
    assertThat(play(1, 0, 500)).isEqualTo(24);
    play(4, 0, 500);
    assertThat(waiting).isZero();
    assertThat(endedHere).isEmpty();
  }

  @Override
  public void pass(PendingInvocation invocation) {
    waiting--;
    underWay++;
    sent.add(invocation);
  }

  private void pass(int offered) {
    now += TICK_NANOS;
    for (int i = 0; i < offered; i++) {
      offer(HOT);
    }
    lines.drain(now);
  }

  @Override
  public void finish(PendingInvocation invocation, Outcome outcome) {
    waiting--;
    endedHere.add(outcome);
  }

  @Override
  public int underWayTo(ObjectAddress object) {
    return underWay;
  }

  /** Returns how many requests reached the owner in the last of so many ticks. */
  private int play(int ticks, int offered, int capacity) {
    int reached = 0;
    for (int tick = 0; tick < ticks; tick++) {
      pass(offered);
      reached = sent.size();
      for (int i = 0; i < reached; i++) {
        underWay--;
        lines.onOutcome(
            sent.get(i), i < capacity ? ANSWER : new Refused(Refusal.OVERLOADED), 0, now);
      }
      sent.clear();
    }
    return reached;
  }

  private PendingInvocation offer(ObjectAddress object) {
    var request = new ObjectRequest(object, "POST", "/", new byte[0], "key", true);
    var invocation = new PendingInvocation(new Invocation.Request(request), _ -> {}, now);
    waiting++;
    lines.offer(invocation);
    return invocation;
  }
}
