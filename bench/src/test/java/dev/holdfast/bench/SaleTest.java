package dev.holdfast.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class SaleTest {
  @Test
  void theProviderSpeaksHttp1UntilItsConnectionsWouldNotDo() {
    assertThat(protocol("sale")).isEqualTo(TargetOptions.Protocol.HTTP);
    assertThat(protocol("sale", "--at=5s:surge=3x")).isEqualTo(TargetOptions.Protocol.HTTP);
    assertThat(protocol("sale", "--rate=40000")).isEqualTo(TargetOptions.Protocol.H2C);
    assertThat(protocol("sale", "--rate=40000", "--provider-protocol=http"))
        .isEqualTo(TargetOptions.Protocol.HTTP);
  }

  @Test
  void seedsSpanTheirRangesAndNeverNeedMoreConnectionsThanTheProviderAccepts() {
    var sales = new ArrayList<Sale>();
    for (long seed = 0; seed < 40; seed++) {
      var flags = Variation.draw(seed).toArray(String[]::new);
      assertThat(protocol(flags)).as("seed " + seed).isEqualTo(TargetOptions.Protocol.HTTP);
      sales.add((Sale) Main.parse(flags));
    }
    assertThat(sales)
        .anyMatch(sale -> sale.mix.losers > 3)
        .anyMatch(sale -> sale.mix.losers < 0.2)
        .anyMatch(sale -> sale.mix.reads * sale.rate > 10_000)
        .anyMatch(sale -> sale.mix.reads * sale.rate < 1000)
        .anyMatch(sale -> sale.mix.largestParty > 10)
        .anyMatch(sale -> sale.run.providerDelay.toMillis() > 500)
        .anyMatch(sale -> sale.mix.burst > 2);
  }

  @Test
  void aSeedAlwaysDrawsTheSameMixAndAGivenFlagBeatsIt() {
    assertThat(Variation.draw(7)).isEqualTo(Variation.draw(7)).isNotEqualTo(Variation.draw(8));
    var sale =
        (Sale) Main.parse(Variation.expand(new String[] {"sale", "--rate", "123", "--vary", "7"}));
    assertThat(sale.rate).isEqualTo(123);
    assertThat(sale.mix.losers).isNotEqualTo(new MixOptions().losers);
  }

  @Test
  void faultsFollowEachOtherAfterTenSecondsInAnOrderThatASeedDraws() {
    var faults = "--faults=kill-owner:5s,provider-down:30s,surge=3x:20s,pause-majority";
    assertThat(Main.parse("sale", faults).target.events())
        .extracting(event -> event.at().toSeconds())
        .containsExactly(10L, 25L, 65L, 95L);
    var orders = new HashSet<Object>();
    for (int seed = 0; seed < 20; seed++) {
      var events = Main.parse("sale", faults, "--shuffle=" + seed).target.events();
      assertThat(events).isEqualTo(Main.parse("sale", faults, "--shuffle=" + seed).target.events());
      assertThat(events.getLast().span(0).toMicros()).isEqualTo(110_000_000);
      orders.add(events);
    }
    assertThat(orders).hasSizeGreaterThan(8);
  }

  @Test
  void theSearchEndsWithinATenthBelowTheTrueCapacity() throws Exception {
    for (double truth : new double[] {0.2, 0.99, 1, 1.7, 5.3}) {
      assertThat(CapacitySearch.search(multiple -> multiple <= truth))
          .isBetween(truth / 1.1, truth);
    }
    assertThat(CapacitySearch.search(_ -> false)).isZero();
  }

  @Test
  void aGoodGuessTakesTwoTrialsAndABadOneStillEndsRight() throws Exception {
    var tried = new ArrayList<Double>();
    assertThat(CapacitySearch.searchFrom(3, multiple -> tried.add(multiple) && multiple <= 3.1))
        .isEqualTo(3);
    assertThat(tried).hasSize(2);
    for (double truth : new double[] {0.4, 2.9, 3.5, 17}) {
      assertThat(CapacitySearch.searchFrom(3, multiple -> multiple <= truth))
          .isBetween(truth / 1.1, truth);
    }
  }

  @Test
  void holdsAreShortenedOnlyWhereTheShowWouldSellOutAndAlikeForAPeer() {
    assertThat(Main.parse("holds", "--rate=200000").checkedPlan(3).totalSeconds()).isEqualTo(18);
    var own = Main.parse("holds", "--rate=400000").checkedPlan(3);
    var peer = Main.parse("holds", "--rate=400000", "--peer", "--url=http://peer:1").checkedPlan(1);
    assertThat(own.warmupSeconds()).isEqualTo(peer.warmupSeconds()).isEqualTo(4);
    assertThat(own.measuredSeconds()).isEqualTo(peer.measuredSeconds()).isEqualTo(5);
  }

  private static TargetOptions.Protocol protocol(String... flags) {
    var sale = Main.parse(flags);
    return sale.protocol(sale.plan(5));
  }
}
