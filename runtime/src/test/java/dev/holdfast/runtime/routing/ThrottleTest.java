package dev.holdfast.runtime.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.routing.Outcome.Miss;
import dev.holdfast.runtime.routing.Outcome.Refused;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrottleTest {
  private static final ObjectAddress HOT = new ObjectAddress("show", "hot");
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final Outcome ANSWER = new Outcome.Answered(new Response(200, new byte[0]));

  private final List<PendingInvocation> sent = new ArrayList<>();
  private final List<Outcome> endedHere = new ArrayList<>();
  private final List<PendingInvocation> refusedHere = new ArrayList<>();
  private int waiting;
  private long now;
  private int buyers;
  private int otherNodes;
  private boolean buyersHaveKeys = true;
  private boolean buyersReturn;
  private boolean requestsDiffer;
  private boolean shedsEarly;
  private final Shedder shedder = new Shedder();
  private final Throttle throttle =
      new Throttle(
          1000 * TICK_NANOS,
          shedder,
          () -> otherNodes,
          unfinished -> {
            waiting--;
            sent.add(unfinished);
          },
          (unfinished, outcome) -> {
            refusedHere.add(unfinished);
            waiting--;
            endedHere.add(outcome);
          });

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnerIsOfferedALittleMoreThanItTakesAndTheRestAreRefusedAtOnce(boolean keyed) {
    buyersHaveKeys = keyed;
    play(50, 250, 100);

    assertThat(play(1, 250, 100)).isBetween(105, 130);
    assertThat(waiting).isLessThan(300);
    assertThat(endedHere).containsOnly(new Refused(Refusal.THROTTLED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnerIsOfferedAtMostAFifthMoreThanItTakesOfATenfoldCrowd(boolean keyed) {
    buyersHaveKeys = keyed;
    play(50, 3000, 300);

    assertThat(play(1, 3000, 300)).isBetween(301, 360);
  }

  @Test
  void anObjectThatRefusedEverythingIsGivenAllWithinTenTicks() {
    play(50, 3000, 0);

    assertThat(play(10, 300, 300)).isEqualTo(300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anObjectThatRefusedEverythingIsGivenJustWhatComesASecondLater(boolean keyed) {
    buyersHaveKeys = keyed;
    play(50, 3000, 0);
    play(10, 300, 300);

    assertThat(play(100, 3000, 3000)).isEqualTo(3000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherObjectIsNotHeldBack(boolean keyed) {
    buyersHaveKeys = keyed;
    play(50, 3000, 0);
    offer(HOT);
    offer(new ObjectAddress("show", "quiet"));

    assertThat(sent).extracting(it -> it.invocation.object().id()).containsExactly("quiet");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anObjectThatRefusedEverythingIsGivenAllOnceItHasRoom(boolean keyed) {
    buyersHaveKeys = keyed;
    play(50, 300, 0);
    play(60, 100, 250);
    assertThat(play(1, 100, 250)).isEqualTo(100);

    play(100, 100, 250);
    assertThat(play(1, 3000, 3000)).isEqualTo(3000);
  }

  @Test
  void aTenfoldCrowdThatGoesAwayIsRefusedAtOnce() {
    play(50, 3000, 300);

    assertThat(waiting).isLessThanOrEqualTo(360);
  }

  @Test
  void mostOfACrowdIsRefusedBeforeItReachesTheLoopAndTheOwnerStaysFed() {
    shedsEarly = true;
    play(100, 1000, 300, 10);
    endedHere.clear();

    assertThat(play(1, 1000, 300, 10)).isBetween(301, 360);
    assertThat(endedHere).hasSizeLessThan(70);
    assertThat(shedder.refuses(requestTo(new ObjectAddress("show", "quiet")))).isFalse();
    throttle.lift();
    assertThat(shedder.refuses(requestTo(HOT))).isFalse();
  }

  @Test
  void nobodyIsRefusedEarlyForAnOwnerThatIsOnlySilent() {
    throttle.open(HOT, now);
    pass(1000);

    assertThat(shedder.refuses(requestTo(HOT))).isFalse();
  }

  /** Each of them has less than one request with the owner, so a window of one would not do. */
  @Test
  void threeHundredNodesTogetherOfferASmallOwnerLittleMoreThanItTakes() {
    List<ThrottleTest> nodes = Stream.generate(ThrottleTest::new).limit(300).toList();
    var random = new Random(1);
    int reached = 0;
    int unused = 0;
    for (int tick = -500; tick < 100; tick++) {
      int room = 40;
      int first = random.nextInt(nodes.size());
      for (int i = 0; i < nodes.size(); i++) {
        int offered = random.nextInt(3) == 0 ? 0 : 1;
        int passed = nodes.get((first + i) % nodes.size()).play(1, offered, room);
        room = Math.max(0, room - passed);
        reached += tick < 0 ? 0 : passed;
      }
      unused += tick < 0 ? 0 : room;
    }

    assertThat(reached).as("of 20,000, for an owner that takes 4,000").isLessThan(6000);
    assertThat(unused).isLessThan(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientsThatComeStraightBackGetFewRefusalsForEachAnswer(boolean keyed) {
    buyersHaveKeys = keyed;
    buyersReturn = true;
    for (int tick = 0; tick < 100; tick++) {
      endedHere.clear();
      play(1, 1000 - waiting, 100);
    }

    assertThat(endedHere).hasSizeBetween(100, 200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nobodyWaitsLongForAnOwnerThatRefusesEverything(boolean keyed) {
    buyersHaveKeys = keyed;
    buyersReturn = true;
    play(2, 2000, 0);
    play(25, 0, 0);

    assertThat(waiting).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnerThatSaysNothingIsSentTenASecondAndNobodyIsRefusedForIt(boolean keyed) {
    buyersHaveKeys = keyed;
    throttle.open(HOT, now);
    for (int tick = 0; tick < 1100; tick++) {
      pass(100);
    }

    assertThat(sent).hasSizeBetween(110, 130);
    assertThat(endedHere).isNotEmpty().containsOnly(Miss.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 12})
  void clientsThatComeBackThroughAnyNodeGetFewerRefusalsThanAnswers(int count) {
    List<ThrottleTest> nodes = Stream.generate(ThrottleTest::new).limit(count).toList();
    var random = new Random(1);
    var outside = new ArrayList<Invocation>();
    int answers = 0;
    int refusals = 0;

    for (int tick = 0; tick < 1000; tick++) {
      while (outside.size() < 2000 * count) {
        outside.add(new Invocation.Request(requestTo(HOT)));
      }
      for (ThrottleTest node : nodes) {
        node.otherNodes = count - 1;
        for (int free = 400 - node.waiting; free > 0; free--, node.waiting++) {
          Collections.swap(outside, random.nextInt(outside.size()), outside.size() - 1);
          node.throttle.offer(new PendingInvocation(outside.removeLast(), _ -> {}, node.now));
        }
        answers += Math.min(30, node.play(1, 0, 30));
        refusals += node.refusedHere.size();
        node.refusedHere.forEach(refused -> outside.add(refused.invocation));
        node.refusedHere.clear();
      }
    }

    assertThat(answers).isGreaterThan(29_000 * count);
    assertThat(refusals).isLessThan(answers / 2);
  }

  @Test
  void aBacklogOfClientsWithoutKeysIsGoneWithinTenTicksToo() {
    buyersHaveKeys = false;
    play(50, 3000, 0);

    assertThat(play(10, 300, 300)).isEqualTo(300);
  }

  @Test
  void aTenfoldCrowdWithoutKeysIsRefusedAtOnceIfItsRequestsDiffer() {
    buyersHaveKeys = false;
    requestsDiffer = true;
    play(50, 3000, 300);

    assertThat(waiting).isLessThanOrEqualTo(360);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBuyerWhoReturnsGoesBeforeTheNewcomers(boolean keyed) {
    buyersHaveKeys = keyed;
    requestsDiffer = true;
    play(50, 3000, 300);
    var again = new PendingInvocation(refusedHere.getLast().invocation, _ -> {}, now);
    IntStream.range(0, 1500).forEach(_ -> offer(HOT));
    throttle.offer(again);
    pass(1500);

    assertThat(sent).first().isSameAs(again);
  }

  @Test
  void aNewOwnerIsSentAllThatWaitedForTheLast() {
    throttle.open(HOT, now);
    pass(500);
    throttle.lift();

    assertThat(sent).hasSize(500);
  }

  /** Returns how many requests reached the owner in the last of so many ticks. */
  private int play(int ticks, int offered, int capacity) {
    return play(ticks, offered, capacity, 1);
  }

  private int play(int ticks, int offered, int capacity, int burstsPerTick) {
    int reached = 0;
    for (int tick = 0; tick < ticks; tick++) {
      for (int burst = 1; burst < burstsPerTick; burst++) {
        arrive(offered / burstsPerTick);
      }
      pass(offered / burstsPerTick);
      reached = sent.size();
      for (int i = 0; i < reached; i++) {
        throttle.onOutcome(
            sent.get(i), i < capacity ? ANSWER : new Refused(Refusal.OVERLOADED), now);
      }
      sent.clear();
    }
    return reached;
  }

  private void pass(int offered) {
    now += TICK_NANOS;
    arrive(offered);
  }

  private void arrive(int offered) {
    for (int i = 0; i < offered; i++) {
      offer(HOT);
    }
    throttle.drain(now);
  }

  private void offer(ObjectAddress object) {
    ObjectRequest request = requestTo(object);
    if (!shedsEarly || !shedder.refuses(request)) {
      waiting++;
      throttle.offer(new PendingInvocation(new Invocation.Request(request), _ -> {}, now));
    }
  }

  private ObjectRequest requestTo(ObjectAddress object) {
    String key = "buyer-" + (buyersReturn ? buyers++ % 1000 : buyers++);
    return new ObjectRequest(
        object, "POST", requestsDiffer ? "/" + key : "/", new byte[0], key, buyersHaveKeys);
  }
}
