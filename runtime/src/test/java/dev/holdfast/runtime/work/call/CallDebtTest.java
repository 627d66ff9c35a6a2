package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A7 as an invariant. Each seed draws a service with a limit, a hold's time, a number of shows, and
 * spells in which the service is well, refuses, hangs, trickles, or fails a part of its calls.
 */
class CallDebtTest extends SaleFixture {
  /** Nobody can tell at once that a service has changed. */
  private static final int NOTICE_MILLIS = 4_000;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("holdfast.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNodeTakesOnWhatItsServiceAnswersInTimeAndNoLess(long seed) {
    open(seed);
    for (int spell = 0; spell < 3; spell++) {
      health = Health.values()[random.nextInt(Health.values().length)];
      boolean isCrowded =
          health == Health.TRICKLING || (health == Health.WELL && random.nextBoolean());
      int carried = health == Health.TRICKLING ? capacity / 4 : capacity;
      int offered = isCrowded ? carried * random.nextInt(2, 5) : capacity / 4;
      String story =
          "%s, %d a second at %s of %d, answers of %d ms, holds of %d ms, %d shows"
              .formatted(health, offered, limit, capacity, answerMillis, holdMillis, shows);

      List<Hold> asked = sell(offered, 30);
      Health during = health;
      boolean wasOutage = health == Health.REFUSING || health == Health.HANGING;
      health = isCrowded ? health : Health.WELL;
      rest();

      long fromMillis = asked.getFirst().askedAtMillis + NOTICE_MILLIS;
      List<Hold> judged = asked.stream().filter(it -> it.askedAtMillis > fromMillis).toList();
      if (isCrowded) {
        assertPaidInTime(judged, story);
        assertThat(grantedOf(asked).size()).as(story).isGreaterThan(carried * 30 * 2 / 3);
      } else if (during == Health.WELL || wasOutage || limit == Limit.RATE || limit == Limit.LINK) {
        // A silent service is told from a slow one only after a second.
        List<Hold> all = during == Health.WELL ? asked : judged;
        assertThat(grantedOf(all).size()).as(story).isEqualTo(all.size());
      } else {
        // Attempts that hang take most of the slots, which is a limit like any other.
        assertThat(grantedOf(asked).size()).as(story).isGreaterThan(asked.size() / 10);
      }
      if (random.nextBoolean()) {
        rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CONCURRENCY", "CONNECTIONS", "RATE"})
  void aNewOwnerChargesWhatItInheritsBeforeItIsOverdue(Limit kind) {
    givenASale(kind, 1000, 200, 10_000, 1);
    List<Hold> inherited = grantedOf(sell(3000, 5));

    rig.takeOver(rig.b);
    List<Hold> later = sell(3000, 12);
    rest();

    assertThat(inherited.stream().mapToLong(it -> it.paidAfterMillis).max().orElseThrow())
        .isLessThan(holdMillis);
    assertPaidInTime(later, "the new owner's holds");
  }

  @ParameterizedTest
  @CsvSource({"REFUSING, 10000, 16384", "HANGING, 10000, 16384", "REFUSING, 60000, 20000"})
  void aShowOwesASilentServiceOnlySoMuchAndGoesOnOnceItIsBack(Health outage, int millis, int most) {
    givenASale(Limit.LINK, 100_000, 200, millis, 1);
    sell(1000, 3);
    health = outage;

    assertThat(grantedOf(sell(2000, 12)).size()).isBetween(most - 300, most + 300);

    health = Health.WELL;
    rest();
    assertThat(sell(1000, 2)).allMatch(it -> it.answer.status == 200);
  }

  @Test
  void aShortOutageOfALargeSaleHoldsUpNoWriteAsItEnds() {
    givenASale(Limit.LINK, 100_000, 200, 10_000, 1);
    sell(10_000, 6);
    health = Health.REFUSING;
    sell(10_000, 2);
    health = Health.WELL;

    List<Hold> asked = sell(10_000, 1);

    assertThat(grantedOf(asked).size()).isEqualTo(asked.size());
  }

  @Test
  void aServiceThatRefusesEveryCallHoldsUpNoWriteBelowThat() {
    givenASale(Limit.CONCURRENCY, 280, 200, 10_000, 1);
    sell(100, 3);
    health = Health.REFUSING;

    assertThat(grantedOf(sell(100, 20))).hasSize(2000);
  }

  @ParameterizedTest
  @CsvSource({"500, 7000, 10000, 0", "300, 2000, 3000, 0", "300, 7000, 10000, 10"})
  void aServiceThatOnlyGetsSlowerLimitsNoSale(int before, int after, int millis, int scatter) {
    givenASale(Limit.LINK, 100_000, before, millis, 1);
    scatterPercent = scatter;
    sell(100, 3);
    answerMillis = after;
    sell(100, 20);

    assertThat(grantedOf(sell(100, 20)).size()).isEqualTo(2000);
  }

  /** That looks just like a queue which grows, until fewer calls are seen to take as long. */
  @Test
  void oneThatGetsSlowerByDegreesLimitsItOnlyForAWhile() {
    givenASale(Limit.LINK, 100_000, 200, 10_000, 1);
    for (; answerMillis < 7_000; answerMillis += 200) {
      sell(100, 1);
    }
    sell(100, 90);

    assertThat(grantedOf(sell(100, 20)).size()).isEqualTo(2000);
  }

  /** Expected to fail. */
  @Test
  void andNotAtAll() {
    givenASale(Limit.LINK, 100_000, 200, 10_000, 1);
    int granted = 0;
    for (; answerMillis < 7_000; answerMillis += 200) {
      granted += grantedOf(sell(100, 1)).size();
    }

    assertThat(granted).as("the known bug still shows").isLessThan(3400);
    Assumptions.abort("known bug: journal/bugs/a-slower-provider-gets-buyers-refused.md");
  }

  @ParameterizedTest
  @CsvSource({"100, 400, 1", "100, 400, 3000", "100, 130, 1", "20, 1000, 1", "1000, 3000, 3"})
  void aServiceThatRefusesItsSurplusLimitsTheSaleToo(int carried, int offered, int manyShows) {
    givenASale(Limit.LINK, carried, 200, 10_000, manyShows);
    refuse(429, _ -> linkIsFreeAtMillis > rig.wallMillis() + 2 * STEP_MILLIS);

    sell(offered, 20);
    List<Hold> asked = sell(offered, 20);
    rest();

    assertPaidInTime(asked, "a surplus");
    assertThat(grantedOf(asked).size()).isGreaterThan(carried * 20 * 2 / 3);
  }

  @ParameterizedTest
  @CsvSource({"503, 10, false", "503, 45, false", "503, 80, true", "403, 80, true"})
  void oneThatRefusesAPartAtAnyLoadDoesNot(int status, int percent, boolean isAlwaysTheSame) {
    givenASale(Limit.LINK, 100_000, 200, 10_000, 1);
    ToIntFunction<Rig.Call> luck =
        call -> isAlwaysTheSame ? Integer.parseInt(call.request()) % 100 : random.nextInt(100);
    refuse(status, call -> luck.applyAsInt(call) < percent);

    assertThat(grantedOf(sell(100, 30)).size()).isEqualTo(3000);
  }

  /** It works off even the calls whose attempts have been given up. */
  @ParameterizedTest
  @CsvSource({"20, 1000", "50, 2000", "20, 3000"})
  void aCrowdSwampsASmallServiceOnlyWithItsFirstHalfSecond(int carried, int offered) {
    givenASale(Limit.LINK, carried, 150, 10_000, 1);
    servesTheAbandoned = true;
    sell(carried / 2, 5);

    List<Hold> first = grantedOf(sell(offered, 2));
    sell(200, 150);
    List<Hold> asked = sell(200, 20);
    rest();

    assertThat(first.size()).isLessThan(offered / 2);
    assertPaidInTime(asked, "after the crowd");
    assertThat(grantedOf(asked).size()).isGreaterThan(carried * 20 / 2);
  }

  @Test
  void norAgainOnceAStallHasEmptiedItsQueue() {
    givenASale(Limit.LINK, 20, 150, 10_000, 1);
    sell(60, 15);
    long untilMillis = rig.wallMillis() + 5500;
    isDeafAt = millis -> millis < untilMillis;
    sell(60, 5);
    rig.passMillis(250);

    assertThat(grantedOf(sell(3000, 1)).size()).isLessThan(20 * 5 * 10);
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "200, 0", "200, 50", "200, 90", "2000, 50", "2000, 90"})
  void aCrowdAtAServiceThatIsWellIsGrantedAll(int millis, int scatter) {
    givenASale(Limit.LINK, 100_000, millis, 10_000, 1);
    scatterPercent = scatter;
    for (int perSecond : List.of(2, 2000, 20, 2000)) {
      List<Hold> asked = sell(perSecond, 6);
      assertThat(grantedOf(asked).size()).isEqualTo(asked.size());
    }
  }

  /** A real node that is short of CPU reads its answers late, and in bursts. */
  @ParameterizedTest
  @CsvSource({"300, 100", "800, 200", "2000, 3000"})
  void soIsOneWhoseAnswersAreReadInBursts(int deafMillis, int hearingMillis) {
    givenASale(Limit.LINK, 100_000, 200, 10_000, 1);
    isDeafAt = millis -> millis % (deafMillis + hearingMillis) < deafMillis;
    scatterPercent = 50;
    for (int perSecond : List.of(20, 1000, 2000)) {
      List<Hold> asked = sell(perSecond, 8);
      assertThat(grantedOf(asked).size()).isEqualTo(asked.size());
    }
  }

  @Test
  void soIsOneThatComesAsAStallEnds() {
    givenASale(Limit.LINK, 100_000, 500, 10_000, 1);
    sell(10, 5);
    long untilMillis = rig.wallMillis() + 1100;
    isDeafAt = millis -> millis < untilMillis;
    rig.passMillis(1050);

    List<Hold> asked = sell(2000, 2);

    assertThat(grantedOf(asked).size()).isEqualTo(asked.size());
  }

  @ParameterizedTest
  @CsvSource({"LINK, 2", "LINK, 30000", "CONCURRENCY, 2", "CONCURRENCY, 30000"})
  void showsWithHoldsOfADayMakeNoShortOnesLate(Limit kind, int manyShows) {
    givenASale(kind, 100, 200, 6_000, manyShows);
    hasLongHolds = true;
    sell(400, 10);

    List<Hold> asked = sell(400, 20).stream().filter(it -> !isLong(it.show)).toList();
    rest();

    assertPaidInTime(asked, "the short holds");
    assertThat(grantedOf(asked).size()).isGreaterThan(100 * 20 / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void norIfSomeCallsPassTheQueue(int percent) {
    assertThat(shortHoldsLostIfSoManyPass(percent)).isZero();
  }

  /** Expected to fail. */
  @Test
  void norIfThoseAreMostOfTheAnswers() {
    assertThat(shortHoldsLostIfSoManyPass(30)).as("the known bug still shows").isPositive();
    Assumptions.abort("known bug: journal/bugs/prompt-answers-hid-a-queue.md");
  }

  private long shortHoldsLostIfSoManyPass(int percent) {
    givenASale(Limit.LINK, 100, 200, 10_000, 2);
    hasLongHolds = true;
    hotPercent = 90;
    passingPercent = percent;
    sell(400, 15);

    List<Hold> asked = sell(400, 20).stream().filter(it -> !isLong(it.show)).toList();
    rest();

    assertThat(grantedOf(asked)).hasSizeGreaterThan(100);
    return grantedOf(asked).stream().filter(it -> it.paidAfterMillis >= holdMillis).count();
  }

  /** Expected to fail. */
  @Test
  void aShowOfShortHoldsLimitsNoOtherAtAServiceWhoseAnswersAreUneven() {
    givenASale(Limit.LINK, 100_000, 50, 2_000, 2);
    hasLongHolds = true;
    hotPercent = 98;
    tailPercent = 30;

    List<Hold> asked = sell(100, 30).stream().filter(it -> isLong(it.show)).toList();

    assertThat(grantedOf(asked).size()).as("the known bug still shows").isLessThan(asked.size());
    Assumptions.abort("known bug: journal/bugs/one-shows-charges-got-anothers-buyers-refused.md");
  }

  @Test
  void norDoesOneWhoseCallsAreAllRefused() {
    givenASale(Limit.LINK, 100_000, 50, 120_000, 3);
    refuse(503, call -> !showOf(call).equals("show0") || random.nextInt(100) < 3);

    List<Hold> asked = sell(300, 30).stream().filter(it -> it.show.equals("show0")).toList();

    assertThat(grantedOf(asked).size()).isEqualTo(asked.size());
  }

  @ParameterizedTest
  @CsvSource({
    "REFUSING, 280, 100, 1",
    "HANGING, 280, 100, 1",
    "REFUSING, 35000, 500, 300",
    "HANGING, 35000, 500, 300"
  })
  void theHoldsThatOutlastAnOutageAreChargedBeforeThoseThatItHasCost(
      Health outage, int carried, int offered, int manyShows) {
    givenASale(Limit.CONCURRENCY, carried, 200, 10_000, manyShows);
    sell(offered, 3);
    health = outage;
    sell(offered, 20);
    List<Hold> open = grantedOf(sell(offered, 4));
    health = Health.WELL;

    List<Hold> later = sell(offered, 12);
    rest();

    assertThat(open.stream().filter(it -> it.paidAfterMillis >= holdMillis).count())
        .as("but for those whose own attempts hang")
        .isLessThanOrEqualTo(outage == Health.HANGING ? open.size() / 15 : 0);
    assertThat(grantedOf(later).size()).isEqualTo(later.size());
    assertPaidInTime(later, "after the outage");
  }

  /** It is taken for full until its answers are seen to follow the calls that it gets. */
  @ParameterizedTest
  @CsvSource({"60, 100", "70, 20", "70, 100", "70, 1000"})
  void oneThatRefusesMostAttemptsAtAnyLoadLimitsASaleOnlyForAWhile(int percent, int offered) {
    givenASale(Limit.LINK, 100_000, 200, 10_000, 1);
    refuse(503, _ -> random.nextInt(100) < percent);
    sell(offered, 25);

    List<Hold> asked = sell(offered, 20);

    assertThat(grantedOf(asked).size()).isEqualTo(asked.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 10_000, 30_000})
  void andItsHoldsGetAttemptsEnough(int millis) {
    givenASale(Limit.LINK, 100_000, 200, millis, 1);
    refuse(503, _ -> random.nextInt(100) < 70);

    List<Hold> granted = grantedOf(sell(100, 60));
    rest();

    assertThat(granted.stream().filter(it -> it.paidAfterMillis >= holdMillis).count())
        .isLessThanOrEqualTo(granted.size() / 500);
  }

  @Test
  void theChargesOfExpiredHoldsGetNoBuyersRefused() {
    givenASale(Limit.CONCURRENCY, 100, 200, 10_000, 1);
    long untilMillis = rig.wallMillis() + 60_000;
    refuse(403, call -> rig.wallMillis() < untilMillis && Integer.parseInt(call.request()) % 5 > 0);
    sell(50, 45);
    sell(1, 15);

    List<Hold> asked = sell(400, 20);
    rest();

    assertThat(grantedOf(asked).size()).isGreaterThan(100 * 20 * 9 / 10);
  }

  @Test
  void aServiceThatRefusesMostAttemptsAtAnyLoadLimitsNoSale() {
    givenASale(Limit.LINK, 100_000, 200, 10_000, 1);
    refuse(503, _ -> random.nextInt(100) < 70);

    assertThat(grantedOf(sell(100, 20)).size()).as("the known bug still shows").isLessThan(2000);
    Assumptions.abort("known bug: journal/bugs/a-service-that-sheds-its-surplus.md");
  }

  private void open(long seed) {
    random = new SplittableRandom(seed);
    givenASale(
        Limit.values()[(int) (seed % Limit.values().length)],
        random.nextInt(60, 160),
        List.of(50, 200, 500).get(random.nextInt(3)),
        List.of(6_000, 10_000, 30_000, 120_000).get(random.nextInt(4)),
        List.of(1, 3, 50, 3000).get(random.nextInt(4)));
  }
}
